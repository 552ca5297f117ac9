# An older space file that was copied without its time restored withdrawn access

- **Found by:** An independent tester (a model).
- **Symptom:** After `cp` or `git checkout` of an older space file, `bundle` and the installer exited with 0, and wider
  `local_networks` were in force again.
- **Cause:** [The check](bug-restored-space-file-restores-access.md) knew only the file's modification time.
- **Fix:** The space's directory records every grant that was bundled, such as one local network or `public = true`. `bundle` refuses
  one that was withdrawn and that no present grant implies, and names it. `--restore-access` confirms it. So the check needs no time,
  also holds after an unrelated edit of the older file, and lets a narrower network or the return to tickets pass.
- **Rejected:** A revision that `bundle` writes into the space file would spare a deliberate edit the confirmation. But it modifies the
  operator's file, and misses a copy from before the first run. A hash of the whole file lets an unrelated edit pass.
- **Cost:** A deliberate return, as for a second public show, needs the option once. So does a return from derived to listed
  `local_networks`, since neither contains the other. Grants that were withdrawn before 0.6.0 are unknown.
- **Tests:** `copied_older_space_file_restores_access`, `OnlyTheOperatorsConfirmationRestoresWithdrawnAccess` and
  `AShowBecomesPublicAgainOnlyWithAConfirmation`. The deliberate returns in `restored_disk_image_restores_access` and
  `test_edge_installer.py` now pass the option.
