# An inter-coded layer stays on a lossy relay beside an idle one

Found by `search-faults --lasting`, in the simulator only. The link from the source to one of two relays starts to lose
49% of its packets. The base layer arrives, but 5 to 7 s later only 4 of 60 frames have all layers. Seed 170.

**Cause.** In the unshrunk run, the timeline shows the other layers at the second relay, and layer 1
still flowing from the first. `is_transit_allowed` offers a flowing inter-coded layer no transit.

A trace of `review_parent` confirms that layer 1 has no second candidate, and shows that offering one would not suffice.
Its sampled loss ratio is under 0.1, so a move would save at most 0.03 and cost 0.06. The `ArrivalMeter` counts one
missing frame for each gap, and not the frames that cannot be decoded after it.

A trace of the arrivals shows 4 of the last 41 frames lost for good. The relay forwards the later ones, so the loss ratio stays
under 0.15, far from the 0.3 at which a parent counts as failed.

**Fix.** The parent of an inter-coded upper layer also counts as failed after three gaps in 3 s that no repair fills
within 0.5 s. A gap that ends with a key frame does not count, because a full parent causes those on purpose. The site then
moves as from any lossy parent, which it keeps if there is no other. Counting each undecodable frame as lost was rejected
without a run: a single lost frame would then exceed the ratio of 0.3. An inter-coded layer 0 keeps the old rule.

**Tests.** `SubscriptionTest.RepeatedUnrepairedGapsInAnInterCodedLayerFailItsParent`, and the regression schedule
`inter_coded_layer_leaves_lossy_relay`.
