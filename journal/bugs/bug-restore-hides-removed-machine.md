# Bug: after a restore, `bundle` does not name a removed machine's credential

- **Found by** an independent tester (a model), after credentials were tied to machines.
- **How it showed.** An edge got a credential after the backup of `space/`, and was removed after the restore. `bundle` asked
  only for the revocation of the list's last position, which left the removed machine's credential valid.
- **Cause.** `record_machines` read the bundled address only for a credential without any record. The backup had an earlier one.
- **Fix.** It always adds the bundled address.
- **Test.** `tests/regressions/access/restore_hides_removed_machine.py`.
