# A dead edge raised no problem

- **Found by** an independent tester (a model), on the dashboard.
- **Symptom:** its row vanished, and the headline stayed "No faults" with all edges dead.
- **Cause:** the status listed only the edges that run, and nothing knew which should.
- **Fix:** `bundle` lists the edges in the origins' files. The `EdgeMonitor` misses those, and any edge that it has seen in the last hour.
  The last edges' loss is critical, after a second report, since an origin's takeover also empties one report. Edges below an origin
  without a report are unknown, and not down.
- **Cost:** the list is a comment line. A new key was tried first, but 0.5.0 refuses it after a rollback. Adding an edge changes the origins' bundles. Listed edges that are stopped between shows are warnings.
- **Test:** `MonitoredShow`, `ListedMembers`, `status_misses_listed_camera_and_edge`, and the dashboard's browser test.
