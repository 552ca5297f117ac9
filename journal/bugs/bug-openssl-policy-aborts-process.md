# A setting in openssl.cnf aborted gateways and applications

- **Found by:** An independent tester (a model).
- **Symptom:** `MaxProtocol = TLSv1.2` gave SIGABRT.
- **Cause:** The TLS context kept the defaults of the machine, and the dialer asserts that a first flight succeeds.
- **Fix:** The versions and signature algorithms are set explicitly. Any other policy that prevents a first flight is an
  error when the client or gateway is created.
- **Test:** `tests/sdk/test_host_process.py`.
