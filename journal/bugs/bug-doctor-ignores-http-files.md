# doctor ignored the [http] files and the state directory

Found by an independent tester (a model). It reported nothing for a gateway that could not start or store its state.

**Cause.** It never loaded the web settings.

**Fix.** It loads them as the gateway does, and writes a probe file to the state directory.

**Test.** `DoctorTest.ChecksTheHttpFilesAndTheStateDirectory`.
