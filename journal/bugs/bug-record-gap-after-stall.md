# Recordings with long gaps exited with 0

- **Found by:** An independent tester (a model).
- **Symptom:** An 8 s stall of the disk or the process, a wait of 12 s for the first key frame
  (record-loses-start-before-keyframe), a cut-off camera (record-gap-of-disconnected-camera) and a studio that left a
  `--position` view (record-by-pose-forgets-stopped-site) all gave exit code 0. `export` also lacked that studio's
  cameras.
- **Cause:** The monitor timed only refusals, exempted `offline`, and judged only the last ranking. The polling thread
  wrote the file. `export` read only the last layout.
- **Fix:** Gaps are measured between capture times, for every stream that was ever ranked. A thread writes the file from
  a queue, so a stalled disk loses nothing; that costs up to 1 GiB of memory, queued and in the write. `export` merges
  the layouts. A camera that is stopped on purpose now gives exit code 1 too: a recorder cannot tell it from a cut
  cable.
- **Test:** `CompletenessMonitorTest`, `ExportRecordingTest` and the stalled disk in
  `tests/sdk/test_recording_faults.py`.
