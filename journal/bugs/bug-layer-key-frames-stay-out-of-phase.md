# A viewer of whole frames waits for a key frame that never comes

Found by `search-faults --lasting`, in the simulator only. After a partition of 0.5 s, both inter-coded layers of a
stream flow again through a relay. A viewer that needs whole frames stays refused with `keyframe` for the remaining 6 s.
1 of 1,000 schedules.

**Cause.** Each layer has a key frame every 5 frames, but never in the same frame. That interval is about the round trip,
so the source's gateway always found a newer key frame of the requested layer, and ignored the request.

**Fix.** A key frame in flight satisfies a site's required request only if it is also one of the lower inter-coded layers.

**Cost.** A request that crosses both its answer and a lower layer's next key frame causes one more key frame.

**Test.** `tests/lab/fault_search/regressions/layer_keyframes_stay_out_of_phase.json`.
