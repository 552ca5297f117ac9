# A zeroed sector loses a chunk without an error

- **Found by:** An independent tester (a model).
- **Symptom:** With 512 zero bytes from byte 11 of a chunk, `export` wrote 131 of 147 point clouds and exited with 0.
  When each sector of a take of 30 s was zeroed in turn, one had this effect, and three in a copy with zstd chunks.
- **Cause:** `RecordingReader::open_chunk` reads the zeros as a chunk without CRC, compression or records,
  and ignores the rest of the record.
- **Fix:** A chunk that states no records but has further bytes is damaged.
- **Tests:** `RecordingFileTest.AZeroedRegionThatCostsAFrameIsAlwaysReported`, which tries every offset,
  and the case `zeroed_sector_hides_lost_chunk`.
