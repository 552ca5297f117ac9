# A TLS key open to all users was accepted

Found by an independent tester (a model). `http.tls_key` had mode 0666.

**Cause.** OpenSSL opened the file itself.

**Fix.** `load_web_settings` checks its mode as it does a credential's.

**Test.** `DoctorTest.ChecksTheHttpFilesAndTheStateDirectory`.
