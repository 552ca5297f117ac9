# A site that started during a download had instants of 86 ms

**Found by** an independent tester (a model), without time sources and on symmetric routes.

**Cause.** A TCP transfer's queue never empties, and rests long enough to pass for a route. When it drained, a session that had
corrected itself inherited the error again, from a parallel session or from the path's history.

**Fix.** A direction that stands 21 ms above its base in a session's first seconds gives an error of half the round trip until it is
quiet, unless references, votes or an older session confirm the offset. Such a session is no witness and writes no history.

A constant queue that drains without loss equals a direction that gets shorter. After 6 s the error covers both.

**Cost.** Instants hold few sites during the download, and for good after such a shortening, which earlier cost nothing if it was a route.
**Open.** The first second of the queue, a rest of over 2 s, and about 12 s after a constant one drains. Covering sooner would cost streams at every route flap.

On real processes, instants are still out of sync during the download, and in the one run of the final code one viewer stayed so
for 25 s after it; the cause is not found. Holding the error for 4 s of rest left none after the download (one run), but cost lasting quality in a regression schedule.

**Tests.** `TimeTest.SiteThatStartsDuringADownloadKeepsThePromisesAndRecovers` and `.QueueThatStoodSinceTheStartLeavesNoLastingError`.

**Expected failure for the open part:** `start_during_download` in `tests/known_issues`.
