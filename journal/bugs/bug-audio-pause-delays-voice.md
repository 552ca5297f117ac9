# Bug: short pauses of a source make `audio receive` miss `--delay-ms`

- **Found by** an independent tester (a model).
- **How it showed.** A gated microphone with pauses of 230 ms played 280 ms after its capture, with `--delay-ms 120`.
- **Cause.** The sender held the incomplete packet from before a pause until the next block. The receiver took its age
  for a recurring spike of latency.
- **Fix.** The sender pads and sends that packet once the next block is 40 ms overdue. If the block was only late, its
  samples overlap the padding, and the allowance doubles, up to 640 ms. Dropping the old samples instead would have cut
  the end off each phrase.
- **Test.** `SamplePacketizerTest.TheSamplesBeforeAPauseLeaveWithoutTheNextBlock` and
  `test_the_samples_before_a_pause_are_sent_during_it`.
