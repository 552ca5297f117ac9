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

## Asymmetric routes

With 20 ms of asymmetry on a route, a lower rank got no frame on 4 of 16 simulator seeds.

**Cause.** The viewer took the frames' latency for the delay of its request. An answer over 33 ms early was not
recognized, so it corrected nothing. Other answers were corrected by half their error, and forgotten when the stream missed
one attempt. The six attempts of the burst then ran out.

**Fix.** Answers count within 100 ms, and each camera keeps its measured request delay while its stream is live. An error
is corrected in full. If errors alternate in sign, the request arrives near a capture, and moves by half a period less.
100 of 100 seeds now pass. The wider search showed a second mistake: a frame with only its intra-coded preview counted as
an answer. An answer now needs every inter-coded layer that is not refused.

**Test.** `asymmetric_route_blocks_entry_at_60_fps`, which runs in the simulator.

## Why a slower camera cannot enter

Let the error between the two sites be e = 20 ms, and the period p = 16.7 ms. The slower camera is absent from the last
instant, so its frame must be provably later than that instant: its offset from the tick must exceed e - p. It must also
fit the window, so the offset is at most 33 ms - e. Cameras that follow the grid have an offset of 0, which fails the first
condition. The only other proof is a skipped tick before each of its frames, and the inter-coded higher rank would then
need 15 key frames a second. The viewer therefore cannot deliver both and keep instants in order, and `clock_error` is
true. Moving the slower camera's captures by 8 ms would work, but needs a tick for each camera, and was not tried.

## Periodic key frames

The first tester's case still failed in 3 of 4 runs on a loaded machine.

**Cause.** A periodic key frame shortly before the intended tick satisfied the aligned request, and the viewer took it for
the answer, which spoiled the measured request delay.

**Fix.** An aligned request names the frame before the intended tick, so no earlier key frame satisfies it. The answer is
the key frame nearest to that tick. Over 30 simulated key-frame intervals from 14 to 72, a rank got no frame in 3 runs
before, and in none after. One run has 92% of the frames either way.

**Open.** Scheduling jitter on a loaded machine still moves answers by a tick. After six failed attempts, the next takes 5 s.

**Test.** `FastStreamsTest.PeriodicKeyFramesDoNotDelayTheEntry`.
