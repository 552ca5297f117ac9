# `take stop` exits with 0, although the part is not on the disk

- **Found by:** An independent tester (a model).
- **Symptom:** `takes/on-air` was copied and deleted during a take. `stop` printed `finished` and exited with 0, and no
  part existed.
- **Cause:** `OutputFile` keeps writing to the unlinked file, and never checks that it still has a name.
- **Fix:** Open.
- **Test:** `KnownIssue.take_stop_confirms_deleted_part`.
