# Bug: schedules that miss the recovery within 1 s, by cause (open)

**Found by** the fault search. A developer (a model) traced four new seeds, and read the events of the nine stored schedules. All 13 are the
expected failures `view_change.recovery_*`.

## A gateway starts while its sibling is down

Traced in 64000183, 77005847 and 77009342. The events of 91006971, 93000830, 93005771 and 96002011 have the same pattern, or may have it if
`busiest` selects the paused gateway.

- **Cause.** A gateway is killed, and its restart falls into a pause of the same gateway, so the new process first runs when the pause ends. Its
  sibling has failed just before. The process becomes active after 0.5 s, but serves no client for 1.8 s, because the
  [start barrier](../../src/core/privacy/start_barrier.h) waits for the sibling's air state and revocations. The checker takes the end of the pause for the
  resumption of a running gateway, and demands instants within 1 s.
- **Why there is no fix.** The sibling may be cut off and hold an `air off`, and the new process's disk may be old. A shorter wait would trade a
  promise of privacy for one of recovery. An ordinary restart beside a dead sibling takes as long, and the checker exempts it as "another outage".
- **What would end these failures.** `find_recovery_start` could count a restart's outage up to the end of a pause that covers it. That accepts more
  than today, so it was not done without a non-author's review.

## A slow line beside the fault

In 77002737 the viewer's last hop falls to 0.8 Mbps 24 ms before the crash, its sites have no time source, and instants resume after 1.22 s. The
events of 790, 47009806 and 91005776 also include a slow downlink, and those of 597 and 93000411 a link that becomes over 250 ms long. No fix was tried.

## Low quality after recovery

In 64000328 and 64000866 no site has a time source, and the most frequent cause of a refusal is `clock_error`. In the first, an inter-coded third rank
loses its chain about every 0.8 s. Neither is traced further; both are the expected failures `liveness.quality_*`.
