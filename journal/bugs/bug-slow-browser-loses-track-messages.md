# Bug: a slow browser loses track messages

- **Found by** an independent tester (a model). It was not tried on 0.3.0.
- **Promise.** Messages travel ahead of frames.
- **Trigger.** A browser with the package's default options has a link of 4 Mbps, and ranks streams of 15 Mbps.
- **How it showed.** It got no frame, and lost 21 and 52% of a small track's messages in two runs. The track stayed
  `available`. A browser that accepts partial frames lost none while layer 0 fitted.
- **Cause** (by reading). `BrowserOutbox::has_capacity_for` ignores the size of a required layer. Frames that cannot arrive
  in time therefore enter the TCP stream, and the messages behind them miss their deadline.
- **Fix.** Once a congested link has made a track packet late, `BrowserFrameLimiter` holds the frames that the link cannot
  carry within the time that packets have left. In the unit test's model, timely packets rose from 48 to 98% at 4 Mbps, and
  from 70 to over 99% at 6 Mbps. A browser without late track packets is not limited.
- **Cost.** Such a browser gets no frames that are too large, even if some would be timely. They return up to 8 s after
  its link recovers.
- **Rejected.** A margin of 30 ms for every frame took all 122 timely frames of a stream that cost no message.
- **Limits,** in the model:
  - A frame that is too large is sent every 8 s to measure the link. With 125 kB, that costs 2% of the messages at 4 Mbps
    and 8% at 2 Mbps.
  - A timely key frame of an inter-coded stream is still sent. One of 100 kB every 2 s costs 5% at 4 Mbps.
  - Frames may always queue for 75 ms. Messages with 50 ms left lost up to 28%.
- **Tests.** `BrowserFrameLimiter`, and `slow_browser_loses_track_messages`, whose limit of 2% the probes can exceed.
