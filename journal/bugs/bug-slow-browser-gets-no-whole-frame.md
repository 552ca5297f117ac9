# Bug: a slow browser that requires all layers gets no frame

- **Found by** an independent tester (a model). 0.3.0 has it too.
- **Promise.** Bandwidth goes to streams in rank order, so only the lowest ranks suffer.
- **Trigger.** A browser uses the package's default, without `acceptsPartialFrames`. It ranks six streams of three layers
  and 1.5 Mbps each, and its link falls to 2.5 Mbps.
- **How it showed.** The test expected 135 of 150 frames of the top rank; got 0 of every stream. The top rank alone gets
  150. With streams of 15 Mbps on a link of 25 Mbps, all six were refused with `last_hop_full`.
- **Cause,** by reading. `BrowserOutbox::take_frame_message` sends by layer and then by rank, whatever the request's
  `accepts_partial_frames`. The lower layers of all streams fill the link, and the browser can deliver none of them.
- **Fix.** For such a viewer all layers count as layer 0, so frames are sent whole and in rank order.
- **Tests.** `BrowserOutbox.ASlowLinkKeepsEveryLayerOfTheTopStreamIfTheViewerNeedsWholeFrames` and
  `tests/known_issues/cases/slow_browser_gets_no_whole_frame.py`.
