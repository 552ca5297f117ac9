# Bug: distant browser is coarse

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A browser watches six streams of three layers over an ample link with a round trip of 120 ms.
- **How it showed.** The test expected 3 layers in 135 of 150 frames of the top stream; got 0.
- **Cause,** by reading. `browser_outbox.cpp` allows a fixed 75 ms for a frame, whatever the round trip. The camera gets
  the blame.
- **Fix.** The limits exclude the session's shortest round trip. Chromium then got all layers in 150 of 150 frames. See also
  [a route that lengthens](bug-browser-collapses-after-round-trip-rises.md).
- **Test.** `BrowserOutbox.ADistantLinkKeepsEveryLayer`.
