# A new client can hang in a child that was forked during the parent's handshake

- **Found by:** An independent tester (a model).
- **Symptom:** A Python program created a viewer, and at once started a `multiprocessing` worker that created its own.
  8 of 913 workers hung. None of 1,205 did when the parent had connected first. docs/sdk.md excludes only the use of an
  inherited handle.
- **Cause:** The child inherits locks that the parent's library thread held. Three stacks waited for a lock of OpenSSL in
  `SSL_CTX_new_ex`. One waited for the guard of a static variable in `create_aes_gcm`, while it held the client's lock.
- **Fix:** A fork handler waits for a moment without an `OpenSslGuard`, and holds new ones back until the fork has ended.
  None of 1,949 workers then hung.
- **Cost:** A fork waits for the library's current call of OpenSSL, for at most about 2 s.
- **Test:** `new_client_hangs_in_forked_child`.
- **A second cause:** The first fork of a process could still meet the initialization of the clock's static state, which a
  search with many forks in one process cannot find. Fresh processes with six forks each hung after 25, 57 and 101 runs. A fork
  handler now takes the clock's lock, which also waits for that initialization.
