# A cut FLV tag was published as a damaged frame

- **Found by:** The developer of the parser (a model).
- **Symptom:** An encoder that was killed in the last 12 bytes of a tag had it completed by the header of its successor.
- **Cause:** The parser restarted only at the last byte of that header.
- **Fix:** Bytes that match the start of a header are withheld until the match fails. Only a frame that ends in such
  bytes, 1 in 256, waits for its trailer.
- **Test:** `FlvSplitterTest.NeverCompletesACutTagWithTheNextFileHeader`.
