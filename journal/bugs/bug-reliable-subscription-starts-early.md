# Bug: a reliable subscription that starts in an outage begins too early

- **Found by** an independent tester (a model).
- **How it showed.** It began about 0.3 s early on loopback, where the manual allows a round trip.
- **Cause.** Each of the late answers that one stall had queued doubled the margin of the next request.
- **Fix.** An answer to a request from before the last doubling causes no further one.
- **Test.** `DataReliableBufferTest.TheAnswersOfOneStallDoubleTheMarginOnce`.
