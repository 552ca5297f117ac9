# Revoking by name misses a newer generation

Found by an independent tester (a model). In a space that had once been copied, a viewer was renewed after a backup, and
the list was not installed. After the documented restore, revoking the viewer exited with 0 and it kept getting frames.

**Likely cause.** `SpaceDirectory::revoke_members` revokes only the first generation that the restored ledger knows as
open. The renewal had issued the next one.

**Not fixed.** Expected failure: `second_restore_hides_renewed_credential`.
