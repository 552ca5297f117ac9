# Bug: track loss in crash after stalls

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** The standby of a track's site stalls twice for 80 ms, which raises its takeover timeout. 3 s later the
  active gateway crashes.
- **How it showed.** The test expected 0 lost messages of 10 ms; got 10.
- **Cause.** `data_sender.cpp` retains 100 ms, but the takeover timeout grows to 200 ms.
- **Fix.** A standby retains packets for twice the highest takeover timeout, and sends those within their deadline.
  Cost: up to 400 ms of duplicates at a takeover.
- **Test.** `DataTracksTest.LosesNothingInACrashAfterStallsHaveRaisedTheTakeoverTimeout`.
