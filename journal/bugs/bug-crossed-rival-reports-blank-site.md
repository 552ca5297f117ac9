# Two sites' reports about different rivals blank a viewer

Found by an independent tester (a model), while testing the fix for `site_follows_rival_that_cannot_receive`.

**Symptom.** A site's gateways had lost each other. One stopped receiving site b, and the other site c. The viewer at b
was often blank for 1.4 to 2.1 s. Before that fix, a relay restored its stream in 0.3 s.

**Cause.** In `NeighborTable::watch_rivals`, each of the two sites reports the failure once, so the term rises twice
and returns to the first gateway. For about 70 ms in between, site c has no route, and refuses the request of b
with `site_down`. Site b then avoided c, its only relay, for the 2 s of `kFailureBackoff`.

**Fix.** When a neighbour's route from a source returns, the backoffs from that neighbour for that source end, unless
capacity or loss caused them. All 18 gaps of 6 runs were then 0.31 to 0.34 s. Before, each of 3 runs had one of 1.3 to
1.4 s. The term still rises twice.

**Test.** `RelayBackoffTest`, and `tests/known_issues/cases/crossed_rival_reports_blank_site.py`.
