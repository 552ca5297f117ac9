# Bug: a render loop loses the first cue after a gap

- **Found by** an independent tester (a model). 0.3.0 passes the test.
- **Promise.** A subscriber gets the messages that arrive within the deadline, also after `air on`.
- **Trigger.** A track's sequence has a gap, as after an off period. Its route takes 20 ms, and its backup route 260 ms.
- **How it showed.** A waiting subscriber got the next cue after 287 ms instead of 21 ms. Subscribers that poll at 90, 60
  and 30 Hz lost 1, 6 and 8 of 12 such cues, and none of 12 others.
- **Cause.** `DataBuffer::get_release_time` waits for the backup route until 10 ms before the deadline, however late the
  polls come. It also waits for a message whose deadline has long passed.
- **Fix.** If an idle report has told of the missing messages, the wait counts from that report, so a later cue does not
  wait. Any wait beyond the 30 ms of 0.3.0 ends 50 ms before the deadline.
- **Cost.** A copy that arrives in the last 50 ms of the next message's deadline no longer repairs a loss.
- **Limit.** A subscriber that polls at under 20 Hz can still lose a message that waits that long.
- **Tests.** `DataSubscriberTest.ARenderLoopGetsAMessageThatAwaitsASlowBackupRoute`,
  `DataSubscriberTest.TheWaitForAMissingMessageStartsAtItsFirstIdleReport` and `render_loop_loses_cue_after_gap`.
