# Bug: one tick of large frames breaks a chain

- **Found by** a developer (a model), by running a system test with other seeds.
- **How it showed.** On 23 of 30 seeds, one tick of large frames cost the lowest rank its upper layer for some frames.
- **Cause.** The source still sent the frames to the site that it had evicted, but also told it of the refusal, so its
  viewers did not wait for them.
- **Fix.** The refusal waits for up to two frame periods while the frames are still sent. All 30 seeds pass.
- **Test.** `SourceRoutingTest.OneTickOfLargeFramesBreaksNoChain`, now on ten seeds.
