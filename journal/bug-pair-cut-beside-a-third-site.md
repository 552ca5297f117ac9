# A cut between two active gateways is not repaired beside a third site

Found by `search-faults --lasting`, in the simulator only. The active gateways of a relay and a studio lose each other.
The relay's standby has an idle path to the studio, but the streams stay `site_down` or `path_too_long`, or lose their
upper layers on a thin detour, until the run ends. 6 of 1,000 schedules: seeds 224, 360, 585, 599, 826 and 853.

**Cause,** by reading. `Reachability::reaches_other_sites` is one flag. The active gateway still reaches a third site,
so its standby is never the better one.

**Fix.** None has been tried. **Test.** `tests/known_issues/schedules/liveness.idle_path_599.json`, an expected failure.
