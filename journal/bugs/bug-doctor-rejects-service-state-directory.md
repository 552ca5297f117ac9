# `doctor` rejected the service's state directory

Found by an independent tester (a model), as a regression of the new check. For a file without `gateway.revocations`,
`doctor` reported "Permission denied" in `/etc/viewcast`.

**Cause.** systemd sets `STATE_DIRECTORY` only for the service.

**Fix.** For the service's gateway file, `doctor` uses the service's state directory, also to read the stored lists.

**Test.** `DoctorTest.ChecksTheStateDirectoryOfTheServiceOnlyForItsFile`.
