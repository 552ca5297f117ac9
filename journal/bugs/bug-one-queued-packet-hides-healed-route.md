# One queued packet hides a healed route

- **Found by:** A developer (a model), when a change of the siblings' messages altered a test's packet times.
- **Symptom:** 11 s after an asymmetric route had healed, instants spanned 50 ms and claimed 24 ms.
- **Cause:** One epoch of an idle session was 2.7 ms above the others. `RouteAsymmetry` counted its rise and its fall as
  two further changes, and then took the new route for a queue for good.
- **Fix:** A single epoch that is less than 7 ms above the level is ignored.
- **Test:** `TimeTest.RouteThatHealsLeavesNoLastingError`, unchanged, fails without the fix.
- **Remaining,** by reading: a larger or longer outlier in the first 4 s has the same effect.
