# A recorder resumed a take whose stop it could not store

- **Found by:** An independent tester (a model).
- **Symptom:** The disk refused writes when the take was stopped. After its repair and a restart, the only recorder
  resumed the take.
- **Cause:** The failed write left the file with the running take, and was never repeated.
- **Fix:** A failed write removes the file. A successful one also syncs the directory.
- **Test:** `TakeStateFileTest.AStopThatCannotBeStoredResumesNothing`.
