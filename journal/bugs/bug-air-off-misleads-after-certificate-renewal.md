# After a certificate's renewal, `air off` gave a remedy that did not apply

Found by an independent tester (a model). Between the renewal of the file and the gateway's reload, `viewcast air off`
without a URL exited with 1, and asked only for another URL or `--ca-file`.

**Cause.** The command accepts the certificate of the file, or one that a known authority has signed for the name in
`http.site_urls`. A listener's previous private certificate is neither.

**Fix.** The error says to reload the gateway. The command still fails until then: without the check, any local program
that took the port would get the token.

**Test.** `test_air.py`, `test_with_tls_the_commands_take_the_listener_and_its_token_from_the_gateways_file`.
