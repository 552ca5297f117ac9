# Bug: a rig file with one of the two volume keys is refused

- **Found by** an independent tester (a model).
- **How it showed.** A rig file with only `volume_max_meters` exited with 2: "volume_min_meters is missing". The manual
  gives each key a default.
- **Cause.** `read_volume` required both keys once either was present.
- **Fix.** Each key replaces its own corner of the default volume.
- **Test.** `test_one_volume_key_keeps_the_default_of_the_other` in tests/sdk/test_capture.py.
