# Bug: a viewer that never gets a key frame in time breaks the other streams' chains

- **Found by** a developer (a model): the stored schedule 91009206 failed in 4 of 5 runs whose first packets were a few bytes longer.
- **How it showed.** A viewer of whole frames ranked a stream whose key frames did not fit a thin uplink within its deadline. It
  got a key frame every 0.8 s, and never showed the stream. Each one displaced frames of its other streams, and raised the track's
  rate until another site lost the track. Quality was 0.46 to 0.59, and up to 0.67 without faults.
- **Cause.** Each recent answer halves a waiter's weight, but after 600 ms of a blank the weight returned to that of the top
  rank.
- **Fix.** An overdue waiter still ignores the price of a key frame. From its second recent answer on, the loss that it justifies
  in other chains halves too, up to four times. The schedule then failed 2 of 16 such runs.
- **Test.** `KeyframePolicyTest.AnOverdueWaiterThatKeepsLosingKeyFrames*`.
- **Open.** The count of answers has no limit, and grows for as long as a peer asks more often than every 2 s. Its next requests
  then wait the whole 600 ms. A limit of 5 changed no failure rate, but made the stored schedule 91003996 fail, so it is out.
  With a limit of 3, 91009206 failed 5 of 16 runs.
