# Bug: fast clock hides renewed credential

- **Found by** an independent tester (a model). It came with generations that follow the clock; the build before passes.
- **Promise.** After a restore, revoking by name ends a newer credential, unless the clock is now earlier than at the
  issue (security.md).
- **Trigger.** After the backup, the member was revoked while the clock was 1 h ahead, and renewed with the correct time.
  The restore and the second revocation follow within that hour, without the gateways' lists.
- **How it showed.** The command exits with 0, and the viewer keeps getting 15 frames a second.
- **Cause.** `select_generation` in `space_directory.cpp` gives the renewal a generation after the revoked group's, and
  thus in the future. The restored ledger revokes only up to the present.
- **Fix.** A serial always states the clock's second. If revoked groups already contain that second, the serial also has
  a checksum of them, and only a list with exactly those groups spares it. Any further revocation changes the checksum.
  A revocation always lists the current second's group too, because a backup that has the future group would otherwise
  repeat the group of a lost revocation.
- **Rejected.** Stating the number of known groups misses the revocation if the list lacks the future group, as here.
  A range of spared generations does not fit the serial.
- **Cost.** If a member has several future groups, a list with only some of them refuses its renewal, until the newest
  list is installed. The checksum has 20 bits, so a lost renewal of this kind survives with a probability of 2^-20.
- **Not possible.** A credential that was itself issued by a clock that was ahead states a future second. It equals one
  that another copy of the backup will issue after this revocation, which must be valid. Its serial still revokes it.
- **Tests.** `fast_clock_hides_renewed_credential`, and
  `RestoredSpaceTest.RevokingEndsARenewalThatFollowedARevocationByAFastClock`. The open part is
  `RestoredSpaceTest.ExpectedFailureRevokingMissesARenewalByAFastClock`.
