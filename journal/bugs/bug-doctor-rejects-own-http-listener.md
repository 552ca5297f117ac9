# `doctor` reports the running gateway's own HTTP port as an error

- **Found by:** An independent tester (a model). It came with [that check](bug-doctor-passes-unusable-http-address.md).
- **Symptom:** After the UDP port changed in a running gateway's file, `doctor` said that `http.listen` cannot be bound.
- **Cause:** It took a free `gateway.listen` as proof that the gateway is stopped.
- **Fix:** If the bind fails, `doctor` reads the listener's status. The file's own site and index give a warning to
  restart the gateway. If it cannot read the status, as with a private TLS certificate, the error stays, and its remedy
  names both causes.
- **Test:** `DoctorTest.AcceptsOnlyItsOwnGatewayOnTheHttpPortAfterAChangeOfTheUdpPort`.
