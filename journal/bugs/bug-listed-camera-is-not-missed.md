# A camera of `camera_count` that never started was not missed

- **Found by** an independent tester (a model), on the dashboard.
- **Symptom:** "OK, 2 of 2" with three cameras listed, and a warning at the site whose viewer requested the third.
- **Cause:** `camera_count` only issued credentials, and did not reach the gateway's file.
- **Fix:** `bundle` writes it there, and the status lists each such camera. The confirmation of `air off` does not read it.
- **Cost:** the count is a comment line, because 0.5.0 refuses new keys after a rollback. A change of the count now changes the gateways' bundles, which reload it.
- **Test:** `ListedMembers.ACameraThatNeverStartedIsAProblemOfItsOwnSite`, `status_misses_listed_camera_and_edge`.
