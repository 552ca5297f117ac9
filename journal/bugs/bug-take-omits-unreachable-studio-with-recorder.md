# A take was complete without a studio that runs a recorder

- **Found by:** An independent tester (a model).
- **Symptom:** A studio's line failed after its recorder had started, and before its cameras did, which had no poses.
  `take start`, `take stop` and `merge` exited with 0, and none named that studio.
- **Cause:** A site that had never had a camera or track counted as one that only watches.
- **Fix:** An unreachable site is also expected if it has had a recorder.
- **Test:** `SiteRosterTest.AnUnreachableSiteThatHadARecorderIsExpected`.
