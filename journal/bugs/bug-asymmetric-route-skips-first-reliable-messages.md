# A reliable subscription through an asymmetric route skipped its first messages, without a gap

- **Found by:** An independent tester (a model).
- **Symptom:** An edge's route from its parent took 20 ms, and 120 ms back. New subscribers lacked their first 3 messages at 100 a second.
- **Cause:** A cache found the start from estimated capture times, which were early by half the asymmetry.
- **Fix:** A log compares the latest possible capture time, which is the packet's arrival. For a repair that would be far too late, so it
  is at most 1 s after the estimate. Adding `clock_error` alone fixed nothing, because hops between sites state none.
- **Cost:** A subscription can start earlier by the route's delay.
- **Tests:** `asymmetric_route_skips_first_reliable_messages` and `ASubscriptionCoversEachMessageThatArrivesAfterItsStart`.
