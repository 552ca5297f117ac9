# Bug: relay path blocked by route hysteresis

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Site a loses its paths to hub and b. The idle path a -> near -> hub -> b takes 75 ms; near and hub are 3
  ms apart.
- **How it showed.** The test expected 30 frames in 2 s at b within 60 s of the cut; got 0 (unreachable/no_frames).
- **Cause.** `routes.cpp` keeps the old delay (40 ms) when the last hop changes; `candidates.cpp` then
  rejects that very last hop as a transit, because its route (42 ms) is not shorter than the site's own stale one.
- **Fix.** The last hop of a site's own route always counts as nearer to the source.
- **Test.** `RelayPathsTest.ARelayUsesANewRouteWithNearlyTheDelayOfTheLostOne`.
