# A central planner against receiver-driven joins

## Problem

A planner that sees all demand and capacity can join in exact global rank order. Does that beat the auction, which
only approaches it?

## What was built

`--policy planned`: every site reports its demand and capacities to the site with the lowest identifier, which keeps
one plan and changes it incrementally every 20 ms. Requests join in order of weight, and may move or displace a leaf.
Sites follow their assigned parents, make before break, on the same transport.

The first version scored 0.70 on `spin_storm` with 22 points of idle capacity. Two movable leaves displaced each other
until the iteration budget was spent, and nothing below them was placed. A displaced copy may now displace only a lower
weight.

## Result

Simulator, full rate, mean of four seeds.

| Scenario | Auction | Planner | `switch_ms` p50 | Refused views |
| --- | --- | --- | --- | --- |
| `spin_storm` | 0.881 | 0.862 | 150 against 230 | 3.7% against 19.7% |
| `rehearsal` | 0.880 | 0.861 | 46 against 50 | 1.1% against 3.4% |
| `gateway_crash` | 0.883 | 0.870 | 167 against 256 | 7.8% against 25.0% |
| `straggler` | 0.901 | 0.883 | | |
| `bad_links` | 0.856 | 0.850 | | |
| `interframe` | 0.789 | 0.784 | 358 against 384 | 17% against 39% |

The planner has half the status flips and 20 ms less latency. It loses the round trip to the planner on every view
change, it plans with a fixed queueing delay where the sites measure theirs, and it moves only leaves. With half of
the links missing it scored 0.42 against 0.76, because a site without a link to the planner gets no plan.

The auction is the default. A planner that only repacks, behind the auction's joins, could recover part of the 1.6
points that the auction leaves in steady state; it was not built.
