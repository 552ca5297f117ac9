# Output files were not synced, and deferred write errors were ignored

- **Found by:** An independent tester (a model).
- **Symptom:** `record` never synced the directory of its file. `export`, `viewer` and `audio receive` exited with 0
  after a write error that the kernel had deferred.
- **Cause:** The calls were missing, and the result of `close` was ignored.
- **Fix:** Each command syncs its output and checks `close`. `record` and `export` sync the directory too.
- **Test:** The failed sync in `tests/sdk/test_recording_faults.py`.
