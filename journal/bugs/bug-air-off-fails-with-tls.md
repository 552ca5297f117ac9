# With TLS, the manual's `air off` failed

Found in a user trial (a model). On a gateway with a certificate, `viewcast air off` and `viewcast status` ended with "end of stream".

**Cause.** They always asked `http://127.0.0.1:7480` without a token, and the manual named neither `--token-file` nor `--ca-file`.

**Fix.** Without a URL they read the listener, the token and the certificate from the gateway's file, as `doctor` does. They accept
that certificate whatever its names, authority and dates. Each failure names what to add.

**Tests.** `test_air.py`, `test_with_tls_the_commands_take_the_listener_and_its_token_from_the_gateways_file`;
`HttpServerTest.ClientAcceptsAPinnedCertificateAndNoOther`.
