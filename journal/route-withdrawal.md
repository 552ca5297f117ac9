# Routes of a dead site

## The problem

When both gateways of a site died in `festival_day`, its streams stayed `bandwidth` or `no_frames` for over 2 s. A route ended only if
a preferred neighbour was its first relay. With more than 16 sites most first relays are not, so sites offered each other ever longer
echoes of the lost routes, at one hop for each periodic update of 300 ms or more, up to 12 hops.

Small spaces had a second fault. A link that had fallen silent counted as up again once its use ended, because an idle link has a longer
timeout, and after each takeover, because a new link counts as heard for a round trip.

## Options

| option | verdict |
| --- | --- |
| Sequence numbers and a feasibility condition, as in Babel | Not built. A site without a feasible route must request a new number from the source, and a 0.2.0 relay would not pass the request on. Periodic numbers would change every route in every message |
| A feasibility condition that expires after 2 s | Not built. In a ring, the only remaining route is infeasible, and a running site would be `site_down` for those 2 s |
| Path vectors | Not built. They end loops, but a full mesh has too many loop-free stale paths to explore |
| Withdraw at once, and advertise a slower replacement late | Chosen. It needs no new field. The site uses the replacement itself meanwhile, so only sites four or more hops from the source can wait |

The hold-down time is the route's delay plus 40 ms for each hop: the time that its own withdrawal would take. An idle link is now polled
at its timeout of 1.1 s, where the periodic poll added up to 400 ms.

## Results

The first 32 sites of that `festival_day`, 128 viewers, rate scale 0.03, one run each. Sixteen requests were for the dead site's streams.

| | `site_down` after | violations | `view_quality` |
| --- | --- | --- | --- |
| before | up to 4.5 s for eight; not within 5.7 s for eight | 18 | 0.910 |
| after | at most 1.53 s | 0 | 0.909 |

The parts were not measured separately. Gateways of 0.2.0 still echo routes among themselves, so a mixed space can be as slow as before.

A faster `site_down` exposed a false one: after a takeover, a site had no routes for a round trip, and reported every distant site as
down. It now says so only once its neighbours' routes have arrived.
