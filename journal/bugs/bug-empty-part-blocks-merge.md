# An empty part blocked the whole merge

- **Found by:** An independent tester (a model).
- **Symptom:** A recorder with a full disk left a part of 0 bytes. `merge` exited with 2 and wrote nothing.
- **Cause:** The reader took the file for another format.
- **Fix:** A file without a chunk whose start is blank or unreadable is a gap. A file of another format is still
  refused.
- **Test:** `MergeTakeTest.APartThatAFullDiskOrAPowerCutLeftBlankIsAGap`.
