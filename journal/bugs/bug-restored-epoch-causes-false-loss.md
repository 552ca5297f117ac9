# A restored epoch made a gateway declare a running publisher's messages lost

- **Found by:** an independent tester (a model).
- **Symptom:** A gateway started with an old file, and answered with a `lost` gap before the publisher had reconnected.
- **Cause:** Every epoch counted as a successor of an unknown one, even an older one from the file.
- **Fix:** An epoch without activity since the restore counts only 65 s after it.
- **Test:** `ARestoredEpochSucceedsAnUnknownOneOnlyAfterTheLogDuration`.
