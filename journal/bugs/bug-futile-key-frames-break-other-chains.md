# Bug: a viewer that never gets a key frame in time breaks the other streams' chains

- **Found by** a developer (a model): the stored schedule 91009206 failed in 4 of 5 runs whose first packets were a few bytes longer.
- **How it showed.** A viewer of whole frames ranked a stream whose key frames did not fit a thin uplink within its deadline. It
  got a key frame every 0.8 s, and never showed the stream. Each one displaced frames of its other streams, and raised the track's
  rate until another site lost the track. Quality was 0.46 to 0.59, and up to 0.67 without faults.
- **Cause.** Each recent answer halves a waiter's weight, but after 600 ms of a blank the weight returned to that of the top
  rank. The count of answers also had no limit, so it grew for as long as a peer asked more often than every 2 s.
- **Fix.** An overdue waiter still ignores the price of a key frame. From its second recent answer on, the loss that it justifies
  in other chains halves too. The count stops at 5. The schedule then passed 10 of 10 such runs.
- **Test.** `KeyframePolicyTest.AnOverdueWaiterThatKeepsLosingKeyFrames*`.
