# Bug: a slow browser loses frames of a distant top rank

- **Found by** an independent tester (a model). 0.3.0 is worse, with 14 of 150 frames.
- **Promise.** A slow browser loses upper layers, and then the lowest ranks (docs/browser.md).
- **Trigger.** A browser ranks six streams of 1 Mbps from a studio that is 180 ms away, whose cameras publish 50 ms after
  capture. Its link falls to 3 Mbps.
- **How it showed.** The test expected 135 of 150 frames of the top rank; got [113, 95, 27, 17, 18, 9] by rank. The top two
  alone get 150 and 149. With `deadlineMs: 100` and local cameras, the top rank got 29 and 33 of 90 frames, and rank 2 had
  the false cause `late_frames`.
- **Cause,** by reading. `BrowserWindow` lets lower ranks keep a queue of 75 ms in the link, whatever remains of the
  deadline. The next tick's top rank waits behind it, and `BrowserOutbox::take_message` drops every frame with under
  75 ms left while the window is full, regardless of rank. The bridge also ignores the request's shorter deadline.
- **Fix.** On a congested link a frame waits while it would arrive late, or would make the next frame of a higher
  priority late, which `BrowserFrameForecast` predicts. The viewer's own deadline counts.
- **Rejected.** Dropping such frames at once gave the top rank 112 of 150 frames in the unit test's model, where waiting
  gave 150. Without the forecast, a distant top rank beside nearer lower ranks got 0.
  Keeping a link congested from a queue of 25 ms instead of 37 ms helped in the model, but a reviewer saw a distant
  browser on a busy machine lose upper layers more often. It now [applies
  only](bug-distant-slow-browser-loses-base-layers.md) while a stream has little time left.
- **Limit.** With 50 ms left at the bridge, the model's top rank still lost up to 14 of 150 frames.
- **Tests.** `BrowserOutbox.LowerRanksLeaveCapacityForATopStreamWithLittleTimeLeft` and
  `tests/known_issues/cases/slow_browser_loses_distant_top_rank.py`.
