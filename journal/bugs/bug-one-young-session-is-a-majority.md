# A change of one link widened a site's reference

- **Found by:** The fault search, in seeds 91005801 and 91006078.
- **Symptom:** With references of 1 ms, a stream was `unsynchronized` with a `clock_error` of 22 to 52 ms.
- **Cause:** Opposite changes of a link's directions look like a [shared pause](bug-machine-pause-shared-by-clients.md), which
  the error covers if most sites show it. A session under 10 s old counted only if it showed the step. For 10 s after a
  start, one link was therefore a majority.
- **Fix:** A session also counts if it could detect steps before the last packet without the step.
- **Tests:** The regression schedules `one_young_session_is_no_majority_for_a_pause` and
  `queue_opposite_a_shorter_route_is_no_pause`.
