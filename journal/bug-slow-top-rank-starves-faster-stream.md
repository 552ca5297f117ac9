# Bug: slow top rank starves faster stream

- **Found by** an independent tester (a model), on 0.4.0. 0.3.0 has it too.
- **Trigger.** In a space of 15 fps, a viewer ranks a free-running camera of 12 fps above a triggered, inter-coded one.
  Cameras of 6 and 10 fps cause it at some phases of the ticks.
- **How it showed.** The faster stream got 8 to 31 of 150 frames, and was refused as `unreachable` with `clock_error`,
  although the references were within 1 ms. With the ranks exchanged it got every frame.
- **Likely cause.** `Synchronizer::record_instant` centres the next tick on the last instant, also if that held only the
  slower camera's frame from between two ticks. The faster stream's neighbouring frames are then skipped or miss the
  window, which breaks its chain again before each key frame helps. `check_window` calls a frame on the grid that misses
  the window a clock error.
- **Fix.** Not fixed.
- **Test.** `slow_top_rank_starves_faster_stream`.
