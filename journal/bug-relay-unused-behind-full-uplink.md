# Bug: relay unused behind full uplink

- **Found by** a developer (a model), in the simulator, after the
  [fix for full links](bug-relay-unused-for-inter-coded-layers.md).
- **Trigger.** An uplink carries three of six copies of two streams, for viewers of whole frames, beside an idle relay.
- **How it showed.** On 7 of 30 seeds, the view quality stayed below 0.97.
- **Cause,** from the trees of failed runs. The auction rests in a local optimum. The relay has only the bids of the
  refused sites, which do not displace a held copy, and the holders gain nothing by moving to it.
- **Fix.** None yet. Asking only relays with spare capacity for four copies raised the count to 13 of 30.
- **Test.** `tests/known_issues/cases/relay_unused_behind_full_uplink.py`, an expected failure.
