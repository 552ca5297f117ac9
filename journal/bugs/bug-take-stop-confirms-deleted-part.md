# `take stop` exits with 0, although the part is not on the disk

- **Found by:** An independent tester (a model).
- **Symptom:** `takes/on-air` was copied and deleted during a take. `stop` printed `finished` and exited with 0, and no
  part existed.
- **Cause:** `OutputFile` keeps writing to the unlinked file, and never checks that it still has a name.
- **Fix:** After each write and before closing, `OutputFile` checks the link count. If that is 0, it copies the open file to its
  path and continues there, so nothing is lost. If it cannot, the part fails. `record` and `merge` use the same class.
- **Test:** `Regression.recording.take_stop_confirms_deleted_part`, which now requires a complete take, and `OutputFileTest`.
- **Cost:** One `fstat` for each write. Deleting a running take's file frees no space.
