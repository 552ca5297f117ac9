# Bug: relay unused for inter coded layers

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Four 3 Mbps streams with two inter-coded layers must cross an 8 Mbps link, beside an idle relay with
  ample links. The viewer has default options.
- **How it showed.** The test expected at least 110 of 150 frames of each stream in 10 s, within 60 s; got {'a/0': (150,
  'granted'), 'a/1': (150, 'granted'), 'a/2': (0, 'bandwidth/link_full'), 'a/3': (0, 'bandwidth/link_full')}.
- **Cause.** `candidates.cpp` offers no transit for an inter-coded upper layer while
  `has_direct_candidate_`, which is set for a source that is in time but full, or that has just refused. Source routing
  does not serve such a viewer (`local_demand.cpp`), so nothing does.
- **Fix.** An inter-coded upper layer that does not flow may ask a transit whenever its bid affords neither the source
  nor a holder, in a space of any size. The same cause kept a rented relay unused behind a full uplink.
- **Open.** With several streams, [that relay can still stay unused](bug-relay-unused-behind-full-uplink.md).
- **Test.** `RelayPathsTest.AViewerOfWholeFramesBypassesAFullLink` and
  `RelayPathsTest.ARentedRelayServesViewersOfWholeFrames`.
