# A credential newer than the backup could not be revoked

Found by an independent tester (a model). After a restore, revoking a renewed viewer exited with 0 and its device kept
receiving frames.

**Cause.** The restored ledger lacked the serial, and `bundle` overwrote the last local copy of the credential.

**Fix.** Opening a space merges the credentials and lists in it, and `bundle` those in its output, into the ledger. An
unknown credential of a member that the operator has since revoked or renewed is revoked, with a warning. If no copy is
left, the authority cannot know the serial: gateways log serials, and `credential revoke` accepts one. Revoking by name
and date was rejected, because certificates have no date of issue.

**Second fix.** Revoking by name still exited with 0 and missed such a credential. Now a serial states a generation, and
a list can name all credentials of one generation of a member or site, by a hash in the place of a serial
(`serial_groups.h`). No file or message changes, and every earlier credential is of generation 0. Serials derived from the
name and a counter were rejected: after an unnoticed restore, a new credential would share the lost one's serial.

**Cost.** Release 0.3.0 issues generation 0, which stays revoked for that member. So groups are only used in a space that
was restored, which shows in the birth time of `authority.pem` or in a list with revocations that the ledger lacks.

**Third fix.** [Generations are now times](bug-restore-in-place-hides-renewed-credential.md), which covers a
disk image too (`disk_image_hides_renewed_credential`).

**Open.** A process on 0.3.0 ignores groups. A credential that 0.3.0 issued is missed unless the restore is detected.

**Tests.** `RestoredSpaceTest.*`, and `test_revoking_a_name_after_a_restore_ends_a_credential_that_the_backup_lacks`.
