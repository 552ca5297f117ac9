# Bug: `capture` publishes the dancers that only an off-air camera sees

- **Found by** an independent tester (a model).
- **How it showed.** After `air off --camera 1`, a guest of another site got the position of a dancer that no other
  camera saw, 8 times a second.
- **Cause.** The track `dancers` used every camera's frames, and followed only the state of the whole site.
- **Fix.** A public message [omits the frames](../derived-data.md) of each camera that was off the air. If no camera
  remains, the message has them all and is private.
- **Tests.** `InputPrivacyTest.OnlyTheFramesOfTheHiddenCameraArePrivate`, `privacy/no_publisher_leaks_off_air_input`.
