# Bug: track loss when only indirect backup remains

- **Found by** an independent tester (a model), in the changes for 0.4.0.
- **How it showed.** A link cut cost 8 messages of 20 ms, although a neighbour's backup route carried the track in time.
- **Cause.** `DataRouter` dropped a track whose candidates were all indirect, so the site unsubscribed until the
  neighbour advertised its new fastest route.
- **Fix.** The indirect route that served as the backup stays selected, and the neighbour is still asked for both of its
  routes.
- **Test.** `DataRouterTest.AnIndirectBackupRouteStaysWhenNoOtherRemains`.
