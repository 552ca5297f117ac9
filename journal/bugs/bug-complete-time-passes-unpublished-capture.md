# Bug: the complete time passes a capture that is published later

- **Found by** an independent tester (a model).
- **How it showed.** Cues were published 150 or 280 ms after their capture. 45 of 177 values of `complete_time_us` passed an
  unpolled cue, and 2 of 16 recorders exited with 0 without the last cue.
- **Cause.** The complete time was the idle report's send time. It was also an estimate, without the clock error.
- **Fix.** An idle report states how much earlier the next message may be captured: the deadline, plus the last message's delay.
  The subscriber subtracts that from the report's earliest possible time.
- **Cost.** A recorder of a silent track stops a deadline later.
- **Limit.** A message whose delay grows by more than a deadline is still passed. A publisher may state any time of the last
  hour, so only a refusal could prevent that, and it would lose the message.
- **Test.** `ReliableTrackTest.TheCompleteTimePassesNoCaptureThatIsPublishedLater`.
