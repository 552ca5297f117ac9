# A recorder on a spare disk repeated its site's part number

- **Found by** an independent tester (a model).
- **Symptom:** the manual's copy overwrote the first `lon-1.mcap` with the second, and `merge` refused the two as the same part.
- **Cause:** the number came from the local directory, and was the part's identity.
- **Fix:** a part has a random id. Its file's name has that id if the take began before the recorder, and the directory has no earlier part.
- **Test:** `MergeTakeTest.APartFromASpareDiskHasItsOwnNameAndMerges`.
