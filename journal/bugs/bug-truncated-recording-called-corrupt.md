# A recording that a full disk cut is called corrupt

- **Found by:** An independent tester (a model).
- **Symptom:** `replay` and `export` called a file corrupt that ended within a chunk. No frame was lost by that.
- **Cause:** The search for the next intact chunk found the header of the cut chunk itself, so the damage did not count
  as the file's end.
- **Fix:** The search skips the damaged record. The listing of `replay` exits with 1 for any truncated file, as the manual
  says; before, that depended on the record in which the file ended.
- **Test:** `RecordingFileTest.FileTruncatedAtAnyByteIsNotCorrupt`.
