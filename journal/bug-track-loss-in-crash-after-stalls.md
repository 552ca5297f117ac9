# Bug: track loss in crash after stalls

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** The standby of a track's site stalls twice for 80 ms, which raises its takeover timeout. 3 s later the
  active gateway crashes.
- **How it showed.** The test expected 0 lost messages of 10 ms; got 10.
- **Cause,** by reading. `data_sender.cpp` retains 100 ms, but the takeover timeout grows to 200 ms.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/track_loss_in_crash_after_stalls.py`, an expected failure.
