# A zeroed first block hides a whole recording

- **Found by:** An independent tester (a model).
- **Symptom:** With the first 4 KiB zeroed, as ddrescue leaves a bad sector, `export` wrote none of 150 point clouds and
  exited with 2: "does not start with the MCAP magic number".
- **Cause:** The constructor of `RecordingReader` searched for a chunk only after a
  [read error](bug-bad-first-sector-hides-recording.md).
- **Fix:** It also searches if the magic number is wrong, and rejects the file only if it finds no chunk. The search
  covers the first 64 MiB, or the whole file if it ends with the magic number. So a large file of another format is still
  rejected quickly.
- **Tests:** `RecordingFileTest.AZeroedStart*`, `AnUnfinishedFileWithADamagedMagicNumberIsRead` and
  `TheSearchForAFirstChunk*`, and the case `zeroed_first_sector_hides_recording`.
