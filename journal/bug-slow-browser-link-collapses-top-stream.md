# Bug: slow browser link collapses top stream

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A browser ranks six figure streams of 5 Mbps in all, and its link falls to 2 Mbps.
- **How it showed.** The test expected 120 of 150 frames of the top stream; got 63.
- **Cause,** by reading. `browser_outbox.cpp` has no rate estimate, and sends frames that will arrive late. The reason
  given is `unreachable`, not `bandwidth`.
- **Fix.** While acknowledgments show a queue, `BrowserWindow` limits it to 75 ms at the acknowledged rate, and frames
  that would be late are dropped. Chromium then got 149 of 150 frames. The reason given for the dropped streams and
  layers is unchanged, and does not name the browser's link.
- **Test.** `BrowserOutbox.ASlowLinkKeepsTheFrameRateOfTheTopStream`.
- **Expected failure for the open part:** `browser_reason_omits_slow_link`. At 1 Mbps, every missing layer has the cause
  `no_frames`.
