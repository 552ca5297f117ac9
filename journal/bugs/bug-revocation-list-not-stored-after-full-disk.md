# A list was not stored after a briefly full disk

Found by an independent tester (a model). A restart 30 s after the disk had room again readmitted a revoked viewer (also
`revocation_write_is_not_retried`).

**Cause.** The version was recorded as stored before the write.

**Fix.** The gateway compares the files with the lists in force every 200 ms, and once more when it stops.

**Test.** `RevocationFileTest.AFailedWriteIsRetried`.
