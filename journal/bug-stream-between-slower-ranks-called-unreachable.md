# Bug: stream between slower ranks called unreachable

- **Found by** the developer (a model) of [the split of ticks](bug-slow-top-rank-starves-faster-stream.md).
- **Trigger.** A viewer ranks a triggered camera of 15 fps between two synchronized, free-running cameras of 12 fps.
- **How it showed.** The triggered camera got 150 of 150 frames, and 27 brief refusals as `unreachable`.
- **Cause.** An instant of the two slower cameras holds a lower rank without the triggered one. Promise 2 then needs a
  refusal, and `StatusReporter::diagnose_absence` has only `no_frames`.
- **Fix.** None. `phase_gap` would be true, but a viewer then requests only layer 0 of the stream. Leaving the lower rank
  out of that instant would cost it frames, and its chain.
- **Test.** `tests/known_issues/cases/stream_between_slower_ranks_called_unreachable.py`, an expected failure.
