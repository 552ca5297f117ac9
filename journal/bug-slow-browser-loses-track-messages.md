# Bug: a slow browser loses track messages (open)

- **Found by** an independent tester (a model). It was not tried on 0.3.0.
- **Promise.** Messages travel ahead of frames.
- **Trigger.** A browser with the package's default options has a link of 4 Mbps, and ranks streams of 15 Mbps.
- **How it showed.** It got no frame, and lost 21 and 52% of a small track's messages in two runs. The track stayed
  `available`. A browser that accepts partial frames lost none while layer 0 fitted.
- **Cause** (by reading). `BrowserOutbox::has_capacity_for` ignores the size of a required layer. Frames that cannot arrive
  in time therefore enter the TCP stream, and the messages behind them miss their deadline.
- **Test.** `slow_browser_loses_track_messages`.
