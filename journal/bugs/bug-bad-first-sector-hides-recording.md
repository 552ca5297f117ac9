# An unreadable first block hides a whole recording

- **Found by:** An independent tester (a model), who made each of a recording's 100 blocks unreadable in turn.
- **Symptom:** With the first 4 KiB unreadable, `export` wrote none of 148 point clouds and exited with 2: "does not
  start with the MCAP magic number". Any other block cost at most 31.
- **Cause:** The constructor of `RecordingReader` takes a failed read for a file of another format.
- **Fix:** The reader searches for the next chunk after a read error there too.
- **Test:** `bad_first_sector_hides_recording`.
