# Bug: a TLS key that the service cannot read stops a running gateway

- **Found by** an independent tester (a model), on 0.5.0.
- **How it showed.** A bundle enabled TLS, and only root could read the key, which is the default of openssl and certbot.
  The installer replaced the files and stopped the running gateway. The new one did not start.
- **Cause.** The installer checks the files as root. The running gateway compares `[http]` before it reads the files that
  the table names, so it asks for a restart without noticing the unreadable key.
- **Fix.** The gateway reads every named file before it decides on a restart, as an edge does. The installer then exits with 1,
  and the gateway keeps running. The files stay installed, so the key's mode must be corrected before the next start.
  `--restart` asks the running process nothing, and so has no such check.
- **Test.** `tests/regressions/access/unreadable_tls_key_stops_gateway.py`.
