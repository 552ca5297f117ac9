# Two sites' reports about different rivals blank a viewer

Found by an independent tester (a model), while testing the fix for `site_follows_rival_that_cannot_receive`.

**Symptom.** A site's gateways had lost each other. One stopped receiving site b, and the other site c. The viewer at b
was often blank for 1.4 to 2.1 s. Before that fix, a relay restored its stream in 0.3 s.

**Cause.** In `NeighborTable::watch_rivals`, each of the two sites reports the failure once, so the term rises twice
and returns to the first gateway. Why the relay then takes so long was not traced.

**Fix.** None yet. The earlier bug cost 10 s and needed one fault less.

**Test.** `tests/known_issues/cases/crossed_rival_reports_blank_site.py`.
