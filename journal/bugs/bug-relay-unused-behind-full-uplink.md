# Bug: relay unused behind full uplink

- **Found by** a developer (a model), in the simulator, after the
  [fix for full links](bug-relay-unused-for-inter-coded-layers.md).
- **Trigger.** An uplink carries three of six copies of two streams, for viewers of whole frames, beside an idle relay.
  Streams without layers had the same fault, as had one stream for two sites.
- **How it showed.** The view quality stayed at 0.67 to 0.78 on 8 of 20 seeds, and on all 20 without layers. With one
  stream for two sites it was 0.5.
- **Cause.** The auction rested in a local optimum. The relay had only the bids of the refused sites, which do not
  displace a held copy, and each holder by itself gained nothing by moving to it.
- **Fix.** A child of a full source moves to an idle relay if another child could follow, or if the source's grant names
  that relay as waiting for the track. The move bids for both sites. A move that frees a copy at a full source is not
  charged for a key frame: with that charge, ranks 4 and 5 stayed refused on 5 of 10 seeds.
- **Failed attempt.** Asking only relays with spare capacity for four copies made more seeds fail.
- **Cost.** The relay's copy may displace the source's lowest bid until the child has moved. If the other child
  cannot follow, the attempt recurs when the damping decays. A grant may carry up to four
  referrals. A child on 0.3.0 does not move for them. Only a source in a space of up to 17 sites sends them, and a full
  site other than the source is not relieved in this way.
- **Tests.** `relay_unused_behind_full_uplink` in `tests/known_issues`,
  `RelayPathsTest.TheOnlyChildOfAFullSourceMovesBelowAWaitingRelay` and `CopiesMergeAtARelayUntilTheLowestRankFits`.
