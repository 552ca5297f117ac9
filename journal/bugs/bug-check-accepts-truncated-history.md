# Bug: check accepts truncated history

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A viewer's history lacks the lines of its last 0.8 s, as if the viewer had died or the copy had stopped.
- **How it showed.** The test expected a failure; got 0: All four promises held.
- **Cause.** No end record (`history_files.cpp`), so only `rank_checks.cpp` notices.
- **Fix.** A finished run records the time of each viewer's last event in `history_ends.jsonl`. `check` refuses to pass
  a history that ends earlier. Runs of earlier releases have no such file, and are checked without it.
- **Test.** `HistoryFilesTest.AHistoryThatLostItsEndAfterTheRunIsRefused`.
