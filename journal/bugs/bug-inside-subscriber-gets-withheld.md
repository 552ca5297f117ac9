# Bug: an inside subscriber gets `withheld` after a cut

- **Found by** an independent tester (a model).
- **How it showed.** After a cut of about 9 s with an `air on` in it, 9 of 20 OSC bridges in the studio lost 33 to 69 cues.
- **Cause.** The subscriber's LAN evidence had expired. While its location was undecided, each refused repair became a final gap.
  A browser whose evidence expired, and a native viewer whose address changed, even counted as outside at once.
- **Fix.** `AccessControl::is_withheld` is false while the location or the air state is unknown, so the subscriber asks
  again. The other two kinds of viewer are now undecided too.
- **Test.** `RepairAccessTest.ASubscriberWhoseEvidenceExpiredInACutGetsTheMessageAndNoGap` and
  `LastHopPrivacy.APauseThatOutlastsItsEvidenceDoesNotMakeABrowserAnOutsideOne`. The change of address has no test.
