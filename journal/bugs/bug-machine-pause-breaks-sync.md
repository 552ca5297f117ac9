# Instants were out of sync just after a machine's pause

**Found by** an independent tester (a model). After a pause of 120 ms that a gateway's clocks did not count, 5 instants spanned up to 120 ms.

**Cause.** A client's error bound covers a step of its session until it follows the step, after about 400 ms. The gateway corrected its
reference only when a remote session had confirmed the step too, which takes a round trip longer. In between, new offsets met the old reference.

**Fix.** The reference covers a pause as soon as two of the source, a local session and a remote session suspect it. The gateway polls its
sessions with other gateways for that every 20 ms.

**Cost.** None measured. A decrease that only restores an earlier round trip, as when a queue drains, is no suspicion.

**Tests.** `ReferenceStepTest.PauseIsCoveredBeforeTheClientsFollowIt`, and `machine_pause_breaks_sync` in `tests/known_issues`.
