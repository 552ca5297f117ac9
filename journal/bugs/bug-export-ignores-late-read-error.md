# `export` and `replay` exit with 0 after a read error

- **Found by:** An independent tester (a model).
- **Symptom:** A block of the file became unreadable after its first read. `export` wrote 30 of 150 point clouds, and
  `replay` ended after 2.6 s of a take of 10 s. Both exited with 0, without a warning.
- **Cause:** Both read the file again after `summarize_file`, but check only that summary's integrity.
  `write_point_clouds` and `read_recording` discard their reader's.
- **Fix:** `RecordingSource` makes each later pass, and reports damage that the summary lacks. Both commands then exit
  with 1.
- **Test:** `RecordingReadErrorTest`, and the case `export_ignores_late_read_error`.
