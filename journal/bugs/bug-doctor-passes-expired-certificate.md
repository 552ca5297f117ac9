# `doctor` calls an expired TLS certificate valid

- **Found by:** An independent tester (a model).
- **Symptom:** `air off` failed with "certificate verify failed". `doctor` said that the HTTP settings and their files
  were valid, and exited with 0.
- **Cause:** Neither `check_http` nor `load_web_settings` reads the certificate's dates.
- **Fix:** `doctor` reports a certificate outside its validity period. The gateway still starts with it, so frames keep
  flowing.
- **Test:** `doctor_passes_expired_certificate`.
