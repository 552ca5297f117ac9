# One unreadable block hides the rest of a recording

- **Found by:** An independent tester (a model).
- **Symptom:** With 4 KiB unreadable at a fifth of the file, `export` wrote 29 of 149 point clouds. It exited with 1,
  and said that the intact chunks were used.
- **Cause:** `RecordingReader::seek_next_chunk` takes a failed read for the end of the file.
- **Fix:** The search reads page by page, and skips each unreadable one, up to 10,000. `export` wrote 135 of 150.
- **Test:** `RecordingReadErrorTest`, and the case `bad_sector_ends_recording`.
