# After a package's upgrade, `doctor` asked for another port

- **Found by:** An independent tester (a model).
- **Symptom:** Beside the machine's own gateway of an earlier release, it said "set gateway.listen to a free port".
- **Cause:** It ignored that its probe of the listen address had been answered with another protocol version.
- **Fix:** It names that version, and asks for a restart.
- **Test:** `DoctorTest.NamesAnotherReleaseOnTheListenAddress`.
