# Inter-coded streams of several sites at 60 frames per second

Found by an independent tester (a model). With 10 ms references, a view change left the three ranks with 3 to 54% of
their frames.

**Cause.** The clock error between two sites, 20 ms, exceeds the period. An entering stream therefore needs a skipped
tick, which breaks the other chains, whose return skips another.

**Fix.** The viewer times its key-frame requests so that all cameras answer at one tick, and skips the ticks just before
it. A first attempt skips nothing, and shows whether the cameras answer. All three ranks now get 1,200 of 1,200 frames.

**Failed attempts.** Admitting a frame that is later by its estimate gave, in `RandomInputTest`, an instant whose
earliest capture was 3.4 ms before that of its predecessor. Only refusing the lower ranks protected the top one, but a
second tester showed that two equally distant sites, whose key frames had coincided in 0.3.0, then never shared a view
(`added_60_fps_stream_never_enters`).

**Cost.** Each entry costs the running streams two key frames and about two frames.

**Open.** With such clock errors, a lower rank stays refused if it is a slower camera, or if a camera ignores requests.

**Test.** `FastStreamsTest`, `FastEntryTest.NewTopRankEntersAndLowerRanksDoNotBreakItsChain`.
In `tests/known_issues`, `inter_coded_stream_never_enters_at_60_fps` failed before the fix, and
`slower_camera_never_enters_at_60_fps` is an expected failure.

A third tester found that a stream with an intra-coded preview still never entered, and the first case failed 2 of 3
runs on a loaded machine. Optional layers now count as chains, and each answer's tick corrects the next request. The
case then passed 5 of 5 runs.

**Also open.** With 20 ms of asymmetry on a route, a lower rank gets no frame on 4 of 16 simulator seeds. The cause is
not traced. `asymmetric_route_blocks_entry_at_60_fps` is its expected failure.
