# A viewer of whole frames waits for a key frame that never comes

Found by `search-faults --lasting`, in the simulator only. After a partition of 0.5 s, both inter-coded layers of a
stream flow again through a relay. A viewer that needs whole frames stays refused with `keyframe` for the remaining 6 s.
1 of 1,000 schedules.

**Cause.** The camera's history shows that each layer has a key frame every 5 frames, but never in the same frame. Why
no request realigns them is not known.

**Fix.** None has been tried. **Test.** `tests/known_issues/schedules/liveness.idle_path_518.json`, an expected failure.
