# Bug: the reliable subscribers of an edge lose messages after a short outage

- **Found by** an independent tester (a model).
- **How it showed.** 30 reliable subscribers of one edge received a track of 50 messages a second, and the origin paused
  for 10 s. They caught up one after another, about one every 2.5 s. After 65 s, 10 of them had `lost` gaps, of 3,351
  messages in all.
- **Cause.** An edge forwarded each subscriber's request and cached nothing, and the origin sends an edge repairs at
  about twice the tracks' rate. The backlog leaves the caches after 60 s.
- **Fix.** An edge answers from a `DataCache`, and passes on one request for each message (`DataRequestMerger`). Gateways
  merge too. A review had also found that all browsers of a gateway shared one viewer's 500 requests a second. Their
  sessions are limited singly, so that limit is gone, and an edge or a gateway may send 5,000.
- **Test.** `EdgeDataTrackTest.TheReliableSubscribersOfAllEdgesShareTheOriginsRepairs`, `DataRequestMergerTest.*`.
