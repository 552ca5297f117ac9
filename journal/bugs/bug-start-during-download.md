# A site that started during a download had instants of 86 ms

**Found by** an independent tester (a model), without time sources and on symmetric routes.

**Cause.** A TCP transfer's queue never empties, and rests long enough to pass for a route. When it drained, a session that had
corrected itself inherited the error again, from a parallel session or from the path's history.

**Fix.** A direction that stands 21 ms above its base in a session's first seconds gives an error of half the round trip until it is
quiet, unless references, votes or an older session confirm the offset. Such a session is no witness and writes no history.

A constant queue that drains without loss equals a direction that gets shorter. After 6 s the error covers both.

**Cost.** Instants hold few sites during the download, and for good after such a shortening, which earlier cost nothing if it was a route.
**Open.** The first second of a first connection, a rest of over 2 s, and about 12 s after a constant one drains. Covering sooner would cost streams at every route flap.

Holding the error for 4 s of rest cost lasting quality in a regression schedule.

**The first second after a restart.** Other sites knew the round trip without the queue, but forgot it 10 s after the last session. They
now keep it for 10 minutes, so the new session waits until its queue has varied. That cost is up to 5 s for a site without a time source
that returns over a route that is 22 ms longer. A site that no other remembers has only its own packets, and those of a steady queue
equal those of a standing asymmetry.

**The lasting error on real processes** had three causes, found with traces. After a loss, the queue rested for over 2 s at a new least
length. It could also rest for a session's whole first 5 s, or grow by less than 21 ms in them. And a session that had corrected itself
inherited the error again from a parallel one that had not.

A long queue now ends only after 3 s at an unchanged base. A second above 13 ms counts as a queue. A session whose round trip exceeds the
remembered one covers half of the difference at both ends for up to 30 s, and follows a drain in that time. A session that has seen its
queue drain inherits from no session that had agreed with it.

| 96 simulated restarts during a download: 3 or 4 sites, 20 to 100 Mbps, queues of 150 or 250 ms | Runs with a violation | Violations |
| --- | --- | --- |
| Before | 92 | 21,084 |
| Round trips remembered for 10 minutes | 19 | 6,273 |
| Plus the rest of 3 s | 7 | 2,728 |
| Plus the threshold of 13 ms | 6 | 1,536 |
| Plus the 30 s, and no inheritance after a drain | 0 | 0 |

These runs guided the changes.

**Tests.** `TimeTest.SiteThatRestartsBehindARestingQueueKeepsThePromises`, `.SiteThatStartsDuringADownloadKeepsThePromisesAndRecovers` and `.QueueThatStoodSinceTheStartLeavesNoLastingError`, and
`start_during_download` in `tests/known_issues`.
