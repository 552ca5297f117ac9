# Two installers at once lost a confirmed revocation

Found by an independent tester (a model). When two operators installed consecutive bundles on one machine within 50 ms, a
revoked ticket was admitted in 83 of 112 rounds, and a gateway served a revoked viewer in 9 of 16.

**Cause.** Both installers read, merged and replaced the machine's files without a lock.

**Fix.** One script installs both kinds of bundle, and holds a lock on the configuration directory until the service has
confirmed the files.

**Test.** `test_an_installer_waits_for_another_and_keeps_its_revocations`.
