# Inter-coded streams of several sites at 60 frames per second (partly open)

Found by an independent tester (a model). With 10 ms references, a view change left the three ranks with 3 to 54% of
their frames.

**Cause.** The clock error between two sites, 20 ms, exceeds the period. An entering stream therefore needs a skipped
tick, which breaks the other chains, whose return skips another.

**Fix.** The top rank now gets all 1,200 frames (bug-slower-camera-breaks-fast-stream.md). The other sites' inter-coded
streams are refused with `clock_error`, so the bug is open for them.

**Failed attempt.** Admitting a frame that is later by its estimate let all three in. `RandomInputTest` then found an
instant whose earliest capture was 3.4 ms before that of its predecessor, so the attempt was withdrawn. No proof exists
without a skipped tick: the entering frame may be 20 ms earlier than estimated, and taking its next frame instead
exceeds the 33 ms window.

**Left to try.** Request the key frames of all ranked streams for one common tick, and skip the tick before it. Each
entry then costs the higher ranks one frame and one key frame.

**Test.** `FastEntryTest.NewTopRankEntersAndLowerRanksDoNotBreakItsChain` shows the fixed part.

**Expected failure for the open part:** `inter_coded_stream_never_enters_at_60_fps` and
`slower_camera_never_enters_at_60_fps` in `tests/known_issues`.
