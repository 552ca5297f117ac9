# Bug: slower camera called unreachable

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Two healthy inter-coded cameras of one site run freely at 30 and 25 fps, and a viewer gets every frame of
  both.
- **How it showed.** The test expected at most 3 refusals as unreachable in 20 s; got 93, with 500 of 500 frames
  delivered.
- **Cause.** Where ticks are faster than the space, a camera counted as slower only from a ratio of 1.5.
- **Fix.** The ratio is 1.15. Closer rates drift past each other like rigs. The real-process case got no such refusal,
  with 493 of 493 frames.
- **Failed attempt.** Changing only the cause left the faster camera losing a frame, and its chain, at every beat.
- **Test.** `SlowerCameraTest.IsOnlyBetweenCapturesAtASlightlyLowerRate`, which failed before the fix. It replaces the
  real-process case, which also passes with the fix.
- **Cost.** None measured.
