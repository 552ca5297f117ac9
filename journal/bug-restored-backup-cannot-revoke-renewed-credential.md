# A credential newer than the backup could not be revoked

Found by an independent tester (a model). After a restore, revoking a renewed viewer exited with 0 and its device kept
receiving frames.

**Cause.** The restored ledger lacked the serial, and `bundle` overwrote the last local copy of the credential.

**Fix.** Opening a space merges the credentials and lists in it, and `bundle` those in its output, into the ledger. An
unknown credential of a member that the operator has since revoked or renewed is revoked, with a warning. If no copy is
left, the authority cannot know the serial: gateways log serials, and `credential revoke` accepts one. Revoking by name
and date was rejected, because certificates have no date of issue.

**Test.** `RestoredSpaceTest.*`.
