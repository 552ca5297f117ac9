# A failed rename left a part of an exported directory

- **Found by:** An independent tester (a model).
- **Symptom:** With an injected error of `rename`, `export` exited with 1, but the directory kept some of its files,
  such as an `instants.csv` that listed absent PLY files. A retry was refused, since the directory was not empty.
- **Cause:** The files are moved one by one, and an error removed only those that had not been moved.
- **Fix:** An error removes the moved files too.
- **Test:** `PendingFileTest.AFailedRenameLeavesNoFileInTheDirectory`.
