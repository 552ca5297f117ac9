# A route that exceeds the deadline displaces a working backup route

- **Found by:** An independent tester (a model), in a recorded run with random cuts.
- **Symptom:** About 0.6 s after a link fails, a track is `unreachable` for 0.1 s. Subscribers lose 3 or 4 messages of 50
  a second, although the backup route has covered the failure until then.
- **Trigger:** The relay's own fastest route used the failed link, and another site offers a route that is too slow.
- **Cause:** `DataRouter::find_best_candidate` orders by `is_indirect` before the state, so the slow route wins. The site
  ends all subscriptions to a track that is not `available`, and a backup edge does not linger.
- **Fix:** The state of a route ranks first. The indirect route that carries the track stays until a direct one is
  available.
- **Test:** `DataRouterTest.ARouteBeyondTheDeadlineDoesNotReplaceAnIndirectBackupRoute`,
  `slow_route_displaces_backup_route`.
