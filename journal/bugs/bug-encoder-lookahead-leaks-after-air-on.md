# Hidden pictures leave an encoder with lookahead after `air on`

- **Found by:** A developer (a model).
- **Symptom:** With an encoder that holds 10 pictures back, another site got the last 10 pictures of an `air off`.
- **Cause:** `camera --live` dates a frame without a stated time by its arrival, so the gateway takes these frames for
  captures after the `air on`.
- **Fix:** The camera declares how much older a picture may be than its capture time, and the gateway subtracts that
  when it compares a frame with the `air on`. The bound is the time that the last 16 frames took to arrive, so it follows
  slow sources and pauses. The options that x264 writes into its first frame add to that count. Dropping or backdating
  the frames in the camera was rejected, because viewers inside the studio would lose them too.
- **Cost:** A new message and API call. At 15 fps such a stream returns to outside viewers 1.25 s later, without the
  cause `off_air` meanwhile. The same wait follows when a starting gateway learns of an `off` that has ended.
- **Remaining:** A constant delay cannot be measured: the pipe carries the same bytes at the same times as with an encoder
  without lookahead whose pictures are later. So an encoder other than x264 that buffers over 16 pictures still leaks the
  excess (`long_lookahead_leaks_after_air_on`), as does any lookahead at a gateway of 0.3.0.
- **Tests:** `encoder_lookahead_leaks_after_air_on`, `LookaheadEstimatorTest` and
  `StartBarrierTest.ACamerasLookaheadDelaysAnOnOnlyOutsideTheStudio`.
