# Bug: a rig file with one of the two volume keys is refused

- **Found by** an independent tester (a model).
- **How it showed.** A rig file with only `volume_max_meters` exited with 2: "volume_min_meters is missing". The manual
  gives each key a default.
- **Cause.** `read_volume` requires both keys once either is present.
- **Open.**
- **Test.** `rig_file_requires_both_volume_keys`.
