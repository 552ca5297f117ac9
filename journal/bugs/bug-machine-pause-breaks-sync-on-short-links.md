# A machine's pause still breaks synchronization on short links

**Found by** an independent tester (a model), after [the fix for links of 150 ms](bug-machine-pause-breaks-sync.md).

**Symptom.** A gateway is paused for 120 ms, and its clocks do not count the pause. Its clients keep running, and all links have 60 ms of
one-way delay. Viewers at all three sites get instants that span 55 to 67 ms and state as little as 3 ms: 16 to 34 instants in four pauses.
It also shows with two sites, on links of 20 ms, with a pause of 250 ms on links of 150 ms, and if the wall clock counts the pause.
It did not show without a time source, or with pauses of 500 ms and more.

**Likely cause.** Not traced. The pause exceeds the one-way delay, so delays turn negative. `ReferenceTracker::suspect_pause` widens the
reference, but the packets' interval, with which a capture time is intersected, may exclude the true offset until the session follows the step.

**Fix.** [Another file](bug-machine-pause-on-short-links.md) has the fix.
The case is `machine_pause_breaks_sync_on_short_links`.
