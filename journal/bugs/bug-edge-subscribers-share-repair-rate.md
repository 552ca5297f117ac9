# Bug: the reliable subscribers of an edge lose messages after a short outage

- **Found by** an independent tester (a model).
- **How it showed.** 30 reliable subscribers of one edge received a track of 50 messages a second, and the origin paused
  for 10 s. They caught up one after another, about one every 2.5 s. After 65 s, 10 of them had `lost` gaps, of 3,351
  messages in all.
- **Cause.** An edge forwards each subscriber's request and caches nothing, and the origin sends an edge repairs at
  about twice the tracks' rate. The backlog leaves the caches after 60 s.
- **Open.**
- **Test.** `edge_subscribers_share_repair_rate`.
