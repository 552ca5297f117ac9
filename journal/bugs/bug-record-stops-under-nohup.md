# A hangup ended a recording under nohup

- **Found by:** An independent tester (a model).
- **Symptom:** `nohup viewcast record --duration-s 12` recorded 2.9 s and exited with 0.
- **Cause:** The command installed a SIGHUP handler over the inherited SIG_IGN. The testbed made the same mistake by
  blocking the signal.
- **Fix:** An ignored SIGHUP stays ignored. Any other finishes the file and gives exit code 1. SIGPIPE from a closed log
  no longer ends the take.
- **Test:** The two hangup tests of `tests/sdk/test_recording_faults.py`.
