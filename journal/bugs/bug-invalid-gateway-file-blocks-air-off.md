# An error in the gateway's file blocks `air off`

- **Found by:** An independent tester (a model).
- **Symptom:** A gateway with TLS ran, and a mistyped key was added to its file. `sudo viewcast air off` then tried
  plain HTTP, exited with 1, and advised to use `sudo`. With `--gateway-file` it exited with 2. The site stayed on the
  air.
- **Cause:** `read_gateway_file` in listener_options.cpp validates the whole file, but needs only `[http]` and
  `gateway.index`.
- **Fix:** `parse_listener_settings` reads only those keys. After a syntax error, it parses each line by itself. An error
  in `listen`, `tls_certificate` or `token_file` still needs the URL and `--token-file`.
- **Tests:** `Regression.privacy.invalid_gateway_file_blocks_air_off` and `ListenerFileTest`.
