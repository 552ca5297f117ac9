# Bug: fast clock hides renewed credential

- **Found by** an independent tester (a model). It came with generations that follow the clock; the build before passes.
- **Promise.** After a restore, revoking by name ends a newer credential, unless the clock is now earlier than at the
  issue (security.md).
- **Trigger.** After the backup, the member was revoked while the clock was 1 h ahead, and renewed with the correct time.
  The restore and the second revocation follow within that hour, without the gateways' lists.
- **How it showed.** The command exits with 0, and the viewer keeps getting 15 frames a second.
- **Cause.** `select_generation` in `space_directory.cpp` gives the renewal a generation after the revoked group's, and
  thus in the future. The restored ledger revokes only up to the present.
- **Status.** Open. `tests/known_issues/cases/fast_clock_hides_renewed_credential.py` shows it.
