# One flipped bit in a compression name made a recording unreadable

- **Found by:** An independent tester (a model).
- **Symptom:** `export` wrote nothing for a file in which one chunk said "xstd" instead of "zstd".
- **Cause:** Any well-formed name counted as an unsupported compression, which rejects the file. No CRC covers the name.
- **Fix:** Only "lz4", MCAP's other compression, does. Any other name is damage, and costs that chunk.
- **Test:** `RecordingFileTest.AFlippedBitInTheCompressionNameCostsOneChunk`.
