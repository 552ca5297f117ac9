# A stream stays refused beside an idle relay

Found by a reviewer (a model) with `search-faults --lasting`, in the simulator only. In each of three shrunk schedules,
a ranked stream has an idle, timely path through a relay, but none of its frames arrives in the measured 2 s.

| Seed | Trigger | Refusal |
| --- | --- | --- |
| 1532 | No fault. Two viewers of one site each rank a stream of 0.6 Mbps, and the direct link has 0.95 Mbps | `link_full` |
| 1602 | Both direct links of a site are thin, and another site's uplink falls to 1.3 Mbps | `link_full` |
| 2047 | The relay's gateways lose each other, and one of them loses a gateway of the viewer's site | `no_frames` |

**Cause of 1532 and 1602.** The relay's fastest route from the source passes the viewer's site, over the thin link. A
site advertised no route to that route's last hop, so the viewer's site did not know that the relay reaches the source.
0.3.0 has the same fault.

**Fix.** The last hop is told of the site's own link from the source instead. A route of one hop cannot form a loop, and
its format is unchanged. A relay whose other route has two or more hops still advertises none. `view_quality` of
`bad_links`, `layered_thin`, `thin_uplinks` and `asymmetric_routes` rose by 0.001 to 0.007, in one run of 20 s each.

**Tests.** `Forest.UsesARelayWhoseFastestRouteFromTheSourcePassesTheRequester`, and the regression schedules
`relay_advertises_its_direct_route` (1602) and `thin_direct_link_beside_idle_relay` (1532). The latter had begun to pass
before the fix, with the relay in use after 1.1 s and three displacements. It now uses the relay at once.

**2047 is open.** Both gateways of the relay are active. The timeline shows the source and the viewer's site on different
ones, and no frame passes between the two. No choice of a parent helps: every site would have to follow the gateway that
all of them reach. No fix has been tried. `tests/known_issues/schedules/liveness.idle_path_2047.json` is an expected
failure.
