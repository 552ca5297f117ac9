# Bug: frames before first connection expire early

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** The space's deadline is 5 s. The gateway is paused for a new publisher's first 1.5 s, during which it
  publishes.
- **How it showed.** The test expected 45 frames at the gateway; got 27.
- **Cause.** `publisher_endpoint.h` assumes 300 ms until then. `track_endpoint.h` does the same (not run).
- **Fix.** Cameras and track publishers keep their input for the highest permitted deadline until a gateway states the
  real one. Cost: a camera that has never had a gateway holds up to 10 s of frames, within the cache's 256 MiB.
- **Test.** `ClientFaultsTest.FramesFromBeforeTheFirstConnectionLastUntilTheDeadlineOfTheSpace`.
