# Bug: frames that depend on off-air pictures leave the studio

- **Found by** an independent tester (a model).
- **How it showed.** A camera missed both `air off` and `air on` in a cut. Another site then got about 0.2 s of its inter-coded frames.
- **Cause.** Only the publisher knows the decode chain, and its frames overtook the `AirReport`. The gateway judged a frame
  by its capture time alone.
- **Fix.** A frame names the `off` commands that its publisher knew ([design](../guarding-state.md)).
- **Test.** `StaleCameraTest`, and the fault search's `air.overtaken`.
