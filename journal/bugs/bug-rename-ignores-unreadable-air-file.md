# A rename ignores an unreadable air file

- **Found by:** An independent tester (a model).
- **Symptom:** A site was off the air, and its state file could not be read. Under a new name, it started on the air.
- **Cause:** `AirFile::repeat_off_commands` took every unreadable file for that of another user's gateway.
- **Fix:** It counts as a [damaged one](bug-rename-skips-air-files.md) if the gateway's user owns it, or if the directory
  is the service's own.
- **Limit:** Elsewhere, another user's unreadable file is still ignored: nothing tells it from a neighbour's.
- **Tests:** `AirFileTest.AnUnreadableFile*` and `rename_ignores_unreadable_air_file`. Neither has a second user.
