# Bug: stream between slower ranks called unreachable

- **Found by** the developer (a model) of [the split of ticks](bug-slow-top-rank-starves-faster-stream.md).
- **Trigger.** A viewer ranks a triggered camera of 15 fps between two synchronized, free-running cameras of 12 fps.
- **How it showed.** The triggered camera got 150 of 150 frames, and 27 brief refusals as `unreachable`.
- **Cause.** An instant of the two slower cameras holds a lower rank without the triggered one. Promise 2 then needs a
  refusal, and `StatusReporter::diagnose_absence` has only `no_frames`.
- **Fix.** In an instant of only slower cameras, a higher rank that has lost no frame is `between_captures`, which
  limits no layer. `phase_gap` was rejected, since a viewer then requests only layer 0 of the stream.
- **Test.** `SlowerCameraTest.LeavesAFasterStreamBetweenTwoOfThemOnlyBetweenCaptures`.
