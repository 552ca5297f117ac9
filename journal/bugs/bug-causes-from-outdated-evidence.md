# Bug: five false causes from outdated or partial evidence

**Found by** the fault search. A developer (a model) traced each seed with `simulate --timeline`. The checker is unchanged, and each
schedule fails on 1454b830.

| Seed | Symptom and cause | Fix | Schedule |
| --- | --- | --- | --- |
| 77009177 | A route became 112 ms shorter. While the session tested for a clock step, frames had an error of 224 ms. The gateway withholds such a `clock_error`, but the viewer stated it from its own late frames | An error of more than twice that of the last delivered frame counts once it has lasted 400 ms, as one without a bound did. `StatusReporterTest` covers both outcomes | `shorter_route_is_called_a_clock_error` |
| 90003822 | `path_too_long` stated 150 ms for a fastest path of 121 ms. That path has three hops between coarse clocks. It measured faster than the direct link, but lost by its hop count, and only the selected route's error was subtracted | The lower bound also covers such a route | `detour_within_the_hop_cost_is_faster` |
| 90004709 | A restarted camera's stream was `path_lossy` while it joined, with a figure from before the camera's outage | Like a capacity cause, loss does not explain the wait for a first frame | `restarted_camera_is_called_lossy` |
| 81022964 | A source followed this gateway's sibling for 15 s, so its camera stayed `slow_camera` here. The cause stood after the new catalog had arrived, until the first frame | It ends with the new request, as `path_too_long` did | `slow_camera_outlasts_its_catalog` |
| 81022286 | A camera went from 15 to 30 fps during its site's outage. Its first frame arrived before its descriptor, and the viewer stated `between_captures` with the old period | The viewer drops a long period when a refused stream's status has no descriptor | `long_period_outlasts_an_outage` |

**Cost.** After a true jump of the clock error, a stream can be `no_frames` for up to 400 ms before it is `clock_error`. Between coarse
clocks, a path that is too long is more often stated as `clock_error` or `no_frames`.

**Failed attempts.** Hiding `slow_camera` until the source's next catalog ended the cause too late for 81022964. Resetting the periods in the
gateway's catalog when a link reopens did not repair 81022286, since the viewer keeps a descriptor that a status omits. Both were removed.

## Open

These three come from the capacity estimates, and are expected failures. No fix was tried.

| Seed | Cause |
| --- | --- |
| 77008826 | An uplink of 1 Mbps recovers, and its estimate follows within 1 s. That of one link stays at 0.99 Mbps for over 5 s |
| 77001528 | With one other site, the estimator takes a slow link for the uplink, so the cause is `uplink_full` instead of `link_full` |
| 90002940 | A loss of 40% ends, and the estimate is still 20% after 3.5 s. Its parity probably fills the uplink |

**Seed 301391 has no fix in the system.** Its swapped delays have [the packet times of a shared pause](bug-route-changes-that-match-clock-faults.md),
after which `unsynchronized` with `clock_error` is true and necessary. Another reason for the same observation would only evade the check. The
cause oracle accepts the figure after such a swap, but the rule `rank_order.reason` lists no change of a link as a cause.
