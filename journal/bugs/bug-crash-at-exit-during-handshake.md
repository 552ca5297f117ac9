# An application crashed when it exited with an open client

- **Found by:** An independent tester (a model).
- **Symptom:** 90 of 100 runs of a C++ program with a global viewer ended with a signal.
- **Cause:** The exit handler of OpenSSL freed its state while the thread of the client was in a handshake.
- **Fix:** `OpenSslGuard`: an earlier exit handler waits for running calls, and later ones throw or free nothing. The
  thread catches exceptions and reports them as a connection error. `OPENSSL_INIT_NO_ATEXIT` was rejected, since it
  needs to be first.
- **Test:** `tests/sdk/test_host_process.py`.
