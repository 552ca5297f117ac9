# One flipped bit cost the rest of a recording, with exit code 0

- **Found by:** An independent tester (a model).
- **Symptom:** `export` wrote 15 of 120 PLY files.
- **Cause:** The reader ended at the first bad chunk, and the commands only warned. A flipped opcode, which no CRC
  covers, skipped a chunk without even that.
- **Fix:** The reader searches for the next chunk header, and takes lost channel records from the summary. `replay`
  resumes each layer at a key frame. Both commands exit with 1, as does an export that selects no frame.
- **Test:** `RecordingFileTest.AFlippedBitCostsAtMostOneChunkAndALossIsAlwaysReported` flips every bit of a file;
  `ExportRecordingTest`.
