# When the successor fails too

## Problem

A gateway was paused, or cut off from its sibling. The sibling took over and then crashed. The studio had no remote video for
10 s beside a healthy gateway. That gateway was still active at its old term, so it had nothing to announce, and other sites
followed the higher term until its session timed out. Clients were not affected, because they weigh liveness before the term.

## Options

| option | verdict |
| --- | --- |
| **An active gateway that knows of a higher term, and hears no gateway that holds it, claims a new one** | Chosen. It covers every case in which the two have exchanged a packet since the takeover |
| Clients tell the gateway that they have returned to it | Fastest, but a rented relay has no clients, and any guest could force takeovers. Not built |
| Other sites only report the lost rival | One more round trip before any frame flows. Not built |
| **Other sites move their link to the rival that they still hear, and report the lost term** | Chosen. The nearest site's report moves all others, also those of 0.2.0 |
| Fast heartbeats to all sites while a sibling is unheard | A sibling is also unheard after every ordinary crash; about 2 Mbps at 256 sites. Not built |

The renewing gateway continues its own trees through a snapshot, which clears the backoffs that it collected while nobody
answered it.

## Result

A throwaway search drew 200 sequences on 2 to 4 sites with links of 20 to 180 ms: a pause, partition, restart or isolation of
the first gateway, and then a crash, pause or stop of its successor. It measures each viewer's longest gap after the second fault.

| | gaps over 1 s | longest |
| --- | --- | --- |
| 0.2.0 | 51 | the rest of the run |
| now | 0 | 0.63 s |

## A gateway that loses the other sites

The same search showed that replacing such a gateway took over 1 s on long links: a timeout, a round trip for the standby's
pings, the confirmation, and a round trip for the takeover.

- Where the nearest site is more than one ping interval away, both gateways now ping it all the time, which removes the first
  round trip. Of 100 isolations, 4 then missed the limit, all of the outgoing direction alone.
- In two of them, the neighbours had closed their links 60 ms before the takeover, and then asked each other for the source's
  tracks for 400 ms. A link now stays for up to 1 s while another gateway of its site answers. 2 of 100 remain, with no link
  under 100 ms: the acknowledgements that are in flight hide such a fault for a round trip.
- The fault search then found recoveries of 1.01 to 1.2 s two hops from the site. A distant site's late acknowledgement had hidden the
  fault, so evidence now counts from when the nearest site would have answered. With the active gateway pinging that site on demand,
  the timeout fell from 240 to 200 ms, and the confirmation from 220 to 160 ms. None of the 100 misses the limit.

## More pairs of faults

| schedule | cause | remedy |
| --- | --- | --- |
| Gateways are partitioned, and the followed one loses its clients | Only siblings compared reachability | A contested gateway tells other sites how many kinds of client it misses, and they ask the better rival to renew its claim. Clients cannot do it, because they do not notice a cut toward the gateway |
| A 17 s pause ends as the successor crashes | The link estimates had ended with the sessions, so the links restarted at 1 Mbps | The estimates are kept by site |
| A gateway two hops from a viewer of whole frames is replaced | Each upper layer kept its own 2 s backoff from the only parent | An outage of the lower layer clears them |

The schedule with the pause has almost no margin, because the resumed gateway needs new handshakes. We suspected the tie rule for
simultaneous dials, but a trace showed a Hello that waited 95 ms, apparently for the handshake limit. With few dials, such a Hello is now retried sooner.

A site without a time source that restarts as its round trip grows has no link for 5.4 s. That is `kMaxReadinessDelay`: the other site cannot tell the
longer route from a queue in one direction. Expiring the old round trip sooner did not help, since young sessions still reported it. Connecting at
once would need a wider clock bound on both sides, and the restarted side does not know the old round trip.
