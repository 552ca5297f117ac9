# A take was complete although a recorder had missed a whole track

- **Found by:** An independent tester (a model).
- **Symptom:** A recorder without cameras lost its LAN for 7 s, and with it a track of 3 s. `stop` and `merge` exited
  with 0.
- **Cause:** A site's outage was a line of `record`'s verdict, and in no account that a part stores.
- **Fix:** The site has an account with its outages. A stall of the recorder for over 3 s counts as one.
- **Test:** `TrackCompletenessTest.AnOutageOfASiteIsInTheAccountsWhileItLastsAndAfterwards` and
  `OnlyALongStallOfTheRecorderIsAnOutage`.
