# The status omits a full state directory

- **Found by:** An independent tester (a model).
- **Symptom:** With a full state directory, `status` printed "No problems". The gateway could store no revocation list,
  and `air off` exited with 1. Only the log and `doctor` named the fault.
- **Cause:** The errors of the state files' writers are not part of the status.
- **Fix:** The status has the warning `state_unwritable` while the disk is full, or the last write of the air state has failed.
  Only that gateway's status and metrics have it.
- **Test:** `status_omits_full_state_disk`.
