# doctor hid a settings mismatch

Found by an independent tester (a model). Neither of two sites with different frame rates showed it.

**Cause.** The status attributes it to the other site, whose problems doctor drops.

**Fix.** doctor shows it with that site's name.

**Test.** `DoctorTest.ShowsASettingsMismatchWithAnotherSite`.
