# A flipped bit in the `.epochs` file yielded a false gap

- **Found by:** an independent tester (a model).
- **Symptom:** Subscribers got a `lost` gap of 64 messages that never existed.
- **Cause:** The file had no checksum.
- **Fix:** It starts with an XXH64 checksum, as the `.air` file does. A damaged file counts as empty.
- **Test:** `AFileWithAFlippedBitHasNoRecords`.
