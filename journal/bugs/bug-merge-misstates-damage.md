# `merge` misstated damage, and repeated gaps

- **Found by:** An independent tester (a model).
- **Symptom:** A damaged first chunk gave a gap "from -1799570648.66 s". A file that was cut within its first chunk was
  blamed on off-air material. A merged take and its copy listed each gap twice.
- **Cause:** The time before the first item was 0, one message served every input without items, and reports were
  concatenated.
- **Fix:** Such a gap starts with its part, the refusal names the damaged files, and equal gaps and notes are listed
  once.
- **Test:** `MergeTakeTest.TheGapOfADamagedFirstChunk*`, `AFileWithoutAnIntactChunk*` and `AMergedTakeAndItsCopy*`.
