# Bug: slow browser link collapses top stream

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A browser ranks six figure streams of 5 Mbps in all, and its link falls to 2 Mbps.
- **How it showed.** The test expected 120 of 150 frames of the top stream; got 63.
- **Cause,** by reading. `browser_outbox.cpp` has no rate estimate, and sends frames that will arrive late. The reason
  given is `unreachable`, not `bandwidth`.
- **Fix.** While acknowledgments show a queue, `BrowserWindow` limits it to 75 ms at the acknowledged rate, and frames
  that would be late are dropped. Chromium then got 149 of 150 frames.
- **Test.** `BrowserOutbox.ASlowLinkKeepsTheFrameRateOfTheTopStream`.

## The reason blamed the camera

- **Symptom.** At 1 Mbps, every missing layer had the cause `no_frames`.
- **Cause.** The gateway's status does not know what the bridge drops.
- **Fix.** `BrowserDropTracker` adds `last_hop_full` to the status of a track that congestion has cost a frame in the last
  2 s. Chromium then gave that cause in 448 of 448 reports. No message changed.
- **Test.** `BrowserOutboxTest.NamesACongestedLinkInTheStatusOfDroppedLayersUntilTheDropsEnd`.
- **Cost.** A page that reads too slowly looks the same as a slow link, and gets the same cause.
