# An application crashed when it exited while a thread created its first client

- **Found by:** An independent tester (a model).
- **Symptom:** 21 of 600 runs ended with a signal.
- **Cause:** The exit handler that waits for guards was registered only after OpenSSL's initialization, which takes
  milliseconds.
- **Fix:** It is registered directly after OpenSSL's own, and the initialization runs under a guard. A registration at
  load covers a first guard during the exit. Initializing OpenSSL at load was rejected, since it would override the
  application's options.
- **Second cause:** With a loop of creation and destruction on a loaded machine, 3 of 3,000 runs still crashed. The end
  of a client's thread calls OpenSSL too. It now happens under a guard, or never (`exit_client.c`).
  1 of 6,000 remained until the creating thread also freed its OpenSSL state under a guard; then 0 of 8,400. These two
  causes come from reading, not from a backtrace.
- **Third cause:** The two registrations are not atomic, so an exit between them was unguarded. The wait is now also
  registered with `OPENSSL_atexit`, before OpenSSL registers anything, and a failed initialization invalidates the guard.
  The C library's handler stays, because OpenSSL already fails some calls while it runs its own handlers.
- **Tests:** `tests/sdk/test_host_process.py`, with `exit_during_initialization.c` and `exit_during_registration.c`.
