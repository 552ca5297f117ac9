# A signed ticket with another `typ`, or a large claim, was refused

- **Found by:** An independent tester (a model).
- **Symptom:** `typ` `at+jwt`, or an unrelated integer claim of 2^63 or more, gave "is no JSON Web Token".
- **Cause:** libjwt 1.10 decoded the verified token. It accepts only the `typ` `JWT`, and its JSON parser has 64-bit integers.
- **Fix:** The verifier decodes the claims itself, with the base64url decoder that the signature and guests' tokens now share. The
  header is covered by the signature, and nothing in it is used. libjwt only signs.
- **Test:** `Regression.access.valid_jwt_is_refused`, an expected failure until this fix.
