# Revoking by name misses a newer generation

Found by an independent tester (a model). In a space that had once been copied, a viewer was renewed after a backup, and
the list was not installed. After the documented restore, revoking the viewer exited with 0 and it kept getting frames.

**Cause.** `SpaceDirectory::revoke_members` revokes only the first generation that the restored ledger knows as
open. The renewal had issued the next one.

**Fix.** `history.txt` counts the copies of the space. The Nth copy revokes every generation up to 4N, so it covers four
renewals that the copy before it made after the backup. Raising the generation of new credentials instead was rejected:
a restore of an older backup would then miss them.

**Cost.** Up to 25 entries in the list for a member's first revocation by name, instead of 1.

**Second fix.** With the lists of those renewals lost too, it missed a fifth renewal, a renewal in a space that was copied over six
times, and one by another restore of the same backup.
[Generations are now times](bug-restore-in-place-hides-renewed-credential.md), which replaces the count.

**Tests.** `RestoredSpaceTest.RevokingEndsARenewalThatAnEarlierCopyOfTheSpaceMade` and
`second_restore_hides_renewed_credential`.
