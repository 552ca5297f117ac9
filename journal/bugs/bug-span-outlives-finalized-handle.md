# A C# span could outlive its memory

- **Found by:** A reviewer (a model), by reading.
- **Symptom:** A span of a viewer or codec that was never disposed pointed to freed memory after a garbage collection.
- **Cause:** A span does not keep its handle reachable, and the finalizer destroyed the handle.
- **Fix:** A handle that may have returned a span is not finalized. Without `Dispose` it now lasts until the process
  ends.
- **Test:** `ASpanOutlivesTheLastReferenceToItsEncoder` in `tests/csharp`.
