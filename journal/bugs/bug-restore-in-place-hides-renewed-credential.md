# Bug: restore in place hides renewed credential

- **Found by** an independent tester (a model). Release 0.3.0 has it too.
- **Promise.** After a restore, revoking a member ends its credential that is newer than the backup (security.md). The
  manual excepts only disk images and release 0.3.0.
- **Trigger.** A revoked viewer gets a new credential after the backup, and nothing is revoked since. The backup is
  copied over the existing directory, with `cp -a backup/. space`. The manual's restore steps follow.
- **How it showed.** `credential revoke` exits with 0, and the viewer keeps receiving 15 frames a second.
- **Cause.** `SpaceHistory::add_authority_file` in `space_history.cpp` recognizes a restore by the birth time of
  `authority.pem`, which overwriting keeps. `revoke_members` then revokes no group serial. This is the cause of
  `disk_image_hides_renewed_credential`, with an ordinary file backup.
- **Fix.** A serial's generation is now the second of its issue. Every revocation by name adds one group, which covers
  all generations up to the current second, so no restore has to be detected. Credentials of release 0.3.0 state no
  time. Their group still needs a detected restore, because it would also end those issued after a rollback.
- **Cost.** A revocation by name waits up to 1 s for the next generation, and adds one entry for each name. A group has
  32 bits of hash instead of 63, so it revokes a given other member with a probability of 2^-32.
- **Limit.** A lost credential is missed if the clock was later at its issue than at the revocation.
- **Test.** `tests/known_issues/cases/restore_in_place_hides_renewed_credential.py`.
