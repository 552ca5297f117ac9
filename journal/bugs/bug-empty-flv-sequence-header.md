# An empty FLV sequence header ended `viewcast camera`

- **Found by:** An independent tester (a model), as a lead.
- **Symptom:** "an FLV video tag has 0 bytes left for a field of 4", although a complete header followed.
- **Cause:** The splitter required a configuration record in every sequence header.
- **Fix:** It ignores an empty one.
- **Test:** `FlvSplitterTest.IgnoresAnEmptySequenceHeader`.
