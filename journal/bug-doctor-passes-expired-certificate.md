# `doctor` calls an expired TLS certificate valid

- **Found by:** An independent tester (a model).
- **Symptom:** `air off` failed with "certificate verify failed". `doctor` said that the HTTP settings and their files
  were valid, and exited with 0.
- **Cause:** Neither `check_http` nor `load_web_settings` reads the certificate's dates.
- **Fix:** None yet, and not attempted.
- **Test:** The expected failure `doctor_passes_expired_certificate`.
