# Revoking a gateway did not mention an explicit token

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** With an explicit `http.token_file`, `credential revoke` said nothing of the token that the revoked gateway
  held, and the manual said that new bundles replace it. That token can end an `air off`.
- **Cause:** The command warned only if it removed a generated token.
- **Fix:** It always says that such a token must be replaced, as the manual now does. The tool cannot replace it: the file
  exists only on the gateways, and `revoke` does not read the space file.
- **Test:** `RestoredSpaceTest.RevokingAGatewayWarnsOfATokenThatNoBundleHas`.
