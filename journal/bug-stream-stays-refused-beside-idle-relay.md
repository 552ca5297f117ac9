# A stream stays refused beside an idle relay

Found by a reviewer (a model) with `search-faults --lasting`, in the simulator only. In each of three shrunk schedules,
a ranked stream has an idle, timely path through a relay, but none of its frames arrives in the measured 2 s.

| Seed | Trigger | Refusal |
| --- | --- | --- |
| 1532 | No fault. Two viewers of one site each rank a stream of 0.6 Mbps, and the direct link has 0.95 Mbps | `link_full` |
| 1602 | Both direct links of a site are thin, and another site's uplink falls to 1.3 Mbps | `link_full` |
| 2047 | The relay's gateways lose each other, and one of them loses a gateway of the viewer's site | `no_frames` |

**Cause.** Unknown, and it may differ between them. In 1532, the two streams keep displacing each other from the direct
link, and neither moves to the relay. 0.3.0 also leaves that relay unused, and refuses one stream until the view ends.

**Fix.** None has been tried. **Tests.** `tests/known_issues/schedules/liveness.idle_path_SEED.json`, expected failures.
