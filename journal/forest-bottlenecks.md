# Bottlenecks that the eight studios do not have

## Problem

On the benchmark scenarios the uplinks are the bottleneck and every site can relay. To see what had been fitted to
that, twelve variants of them moved the bottleneck elsewhere. In five the default was far from the bound, and in three it
was behind `viewcast_classic`. Simulator, full rate, two seeds; the runs after the changes last 25 s instead of 35.

| Variant | Before | `viewcast_classic` | After |
| --- | --- | --- | --- |
| `hot_studio`, no site can relay, one rented relay | 0.234 | 0.231 | 0.875 |
| `hot_studio`, only two sites can relay (bound 0.928) | 0.529 | 0.386 | 0.884 |
| `rehearsal` with 1.6 times the uplinks, so downlinks bind (bound 0.995) | 0.876 | 0.933 | 0.965 |
| Downlinks of 100 to 250 Mbps (bound 0.712) | 0.611 | 0.656 | 0.678 |
| Links of 20 to 80 Mbps, large uplinks | 0.746 | 0.785 | 0.817 |
| Uplinks of 100 Mbps and a rented relay | 0.627 | 0.503 | 0.670 |
| Half of the links missing (bound 0.829) | 0.757 | 0.732 | 0.767 |

A ring (0.646 of 0.677), 30 fps (0.883 of 0.916), a 200 ms deadline (0.821 of 0.916) and 40% uplinks (0.517 of 0.567)
needed nothing.

## Causes and changes

| Cause | Change | Gain when only this is taken away |
| --- | --- | --- |
| A route through a site that must first join was priced with the source's uplink price, which is 0 when links bind and far too high when the site can displace a weak holder. Sites asked, displaced others, were refused upstream, and started again. | Routes carry the real price of each hop. | Not measured alone; it is most of the gain in rows 1, 2 and 5. |
| A pending request displaced a copy before its own upstream was granted. | It uses capacity only from the grant on. | 0.034 in row 1, 0.017 in row 2 |
| Refused sites stood at the source, each too low to win. | They stand at a site with spare uplink, where they add up. | 0.028 in row 1, 0.051 in row 6 |
| A child on a full link added its whole value. | The link's waiting bid is subtracted too. | 0.010 in row 5 |
| Moves, prefetches and cached frames overfilled the downlink, whose queue dropped 3,000 packets in 8 s. | Each is allowed only below a share of the downlink. | Cached frames: 0.009 in row 3. Streams to 96% instead of 100%: 0.010 in row 4. Moves to 85% instead of 97%: 0.007 in row 4. |

None changed `spin_storm` or `rehearsal` beyond noise.

## 64 sites

`festival` first scored 0.62 (two seeds, 14 s), with 720 urgent messages per site and second. Sites of low value kept
trying parents whose price they did not know, and each short grant added cached frames to an uplink that was already
full, so queues stood at 50 to 70 ms per hop.

| Change | Without it | With it |
| --- | --- | --- |
| No cached frames for a request that stood refused | 0.683 | 0.730 |
| An unknown price is the market's lower quartile, not a constant | 0.616 | 0.645 |
| Referrals in a refusal | 0.519 | 0.645 |
| A child with another parent counts partly by its bid | 0.702 | 0.730 |
| 16 instead of 12 advertising neighbours | 0.743, `switch_ms` p99 841 | 0.747, p99 620 |
| Exponential backoff between attempts | 0.731 | 0.730 (kept at half the interval, for control traffic) |
| Waiting 100 ms before granting freed capacity | 0.728 | 0.645 (removed) |
| Adverts at 2% of the uplink instead of 0.7% | 0.645 | 0.613 (removed) |

The wait before a grant was a wrong guess: it was meant to skip capacity that is free only for a moment, but the
capacity was advertised as spare during the wait, and every waiting site rushed to it. Fresher adverts hurt for the
same reason. Adverts also shrank from 17 to about 6 bytes per stream.
