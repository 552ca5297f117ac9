# A second export deleted the first one's file

- **Found by:** An independent tester (a model).
- **Symptom:** Two exports to one name left no file, and one exited with 0.
- **Cause:** The one that failed removed the output path, which it had not created.
- **Fix:** `export` and `merge` write under a private name, and take the final one with `O_EXCL`. A directory is
  written in a subdirectory whose creation excludes a second export.
- **Test:** `PendingFileTest`.
