# doctor passed a revoked gateway

Found by an independent tester (a model). Every line was "ok" on a gateway that never got the list.

**Cause.** The probe stops before the flight that shows its credential, because a session would replace the running
gateway's.

**Fix.** The probe's Hello states its serial, and a gateway of 0.4.0 or later refuses it if that is revoked.

**Test.** `DoctorTest.LearnsOfItsOwnRevocationFromAPeer`.
