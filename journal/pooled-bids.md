# Pooled bids that keep rank order, and trees that stay at rest

## Problem

A full source compared unlike bids. A granted first copy bid for its whole subtree. A waiting one bid the sum of the standing
requests, with the other sites' part divided by 4 after each win so that cycles ended. A track that lost its copy briefly, as while an uplink's estimate
settled, could therefore stay refused below a lower rank. Three earlier fixes each covered one order of events.

`SharedView` reproduces the whole kind: two to five sites share a view, and the source's uplink changes eight times. In 20 of 300
seeds the sites did not end with the top ranks that the uplink holds, in most of those that we read because two ranks were inverted.

## Decision

Each site reports its viewers' values to a full source, whichever parent it has. The pooled bid is computed from those reports, for
granted and waiting tracks alike. The discount, its refund, the wait after a displacement and the held peak bid are deleted. The damping of
a granted copy now applies before the view's rank order, so it cannot invert ranks either.

None of the 300 seeds now has an inversion. In one, an early version left the lowest rank refused with all higher ones flowing, so the test asserts
order and a full uplink. Simulator, points of `view_quality`, generator seeds 11 to 13 at a rate scale of 0.3:

| | `spin_storm` | `thin_uplinks` | `layered_thin` | `interframe` | a 9 s cut of `flash_crowd`, one seed |
| --- | --- | --- | --- | --- | --- |
| before | 88.6 | 51.1 | 58.4 | 84.1 | 55.9 |
| after | 88.8 | 51.5 | 58.4 | 83.7 | 58.4 |

**Wrong guess:** that a bid from reports has no feedback. It deducts each site's market price, which rises when the track wins and its
copies are relayed. Two tracks then alternated every 200 ms. The source now keeps each site's highest recent price.

**Limit:** while that price is too high, a granted track's true subtree bid can exceed a higher rank's pooled bid. That needs relays
that were full recently, and lasts until the price decays.

## Trees at rest

`RandomForest` requires that no edge changes from 6 s after the last demand. Of 1,000 networks, 5 failed before, and 6 with the new
pooled bids alone. Now 1 changes in the seventh second, and none in the next three. The number of networks that change in seconds 4 to 7
is 234, 39, 7 and 1, so this is the tail of one distribution, and any change to the forest moves other seeds across the limit. Four
stronger dampings left up to 3 networks changing in a second beyond it.

Running on for 125 s showed the real cycles. The damping that had ended a cycle decayed every 30 s, and the cycle ran again. `DecayTimer`
now waits 10 minutes after a decay that restarted one. Of 200 networks, at most 3 change at the third decay and 1 at the fourth; with that
rule for parent changes alone, 7 and 5 did. The first decay still releases moves in many networks.
