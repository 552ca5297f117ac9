# Bug: slow top rank starves faster stream

- **Found by** an independent tester (a model), on 0.4.0. 0.3.0 has it too.
- **Trigger.** In a space of 15 fps, a viewer ranks a free-running camera of 12 fps above a triggered, inter-coded one.
  Cameras of 6 and 10 fps cause it at some phases of the ticks.
- **How it showed.** The faster stream got 8 to 31 of 150 frames, and was refused as `unreachable` with `clock_error`,
  although the references were within 1 ms. With the ranks exchanged it got every frame.
- **Cause.** A tick gave one instant. Where the slower camera's frame lay too far from the faster stream's, the faster
  one lost its frame and its chain. The next tick was also centred on the slower camera's frame, which skipped further
  frames.
- **Fix.** Such a tick is split into two instants if the slower camera outranks the faster ones. Ticks follow the faster
  streams. A lower-ranked slower camera loses that frame and keeps the cause `phase_gap` until its next one; it had
  `no_frames`. The real-process case got 150 of 150 frames.
- **Failed attempt.** Leaving the tick in place after a first instant of the faster stream gave the slower frame an
  instant just 2 ms before the faster stream's next, which was then not provably later.
- **Test.** `FreeRunningSlowerCameraTest`, at 6, 10, 12 and 14 fps and four phases, which failed before the fix. It
  replaces the real-process case, which also passes with the fix.
- **Cost.** More instants than ticks, of which some hold only the slower camera.
