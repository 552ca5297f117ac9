# `doctor` passes an HTTP address that cannot be bound

- **Found by:** An independent tester (a model).
- **Symptom:** Another program had the port of `http.listen`, or the machine lacked its address. `doctor` exited with 0,
  and the gateway did not start.
- **Cause:** `check_http` loads the files, and never binds the address.
- **Fix:** `doctor` binds it while `gateway.listen` is free, which shows that the gateway is stopped.
- **Test:** `doctor_passes_unusable_http_address`.
