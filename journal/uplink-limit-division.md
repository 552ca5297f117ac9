# One uplink limit for two active gateways

**Problem.** Gateways that had lost each other each used the whole `uplink_limit_mbps`: 3.6 of 2 Mbps in
`two_active_gateways_exceed_limit`. Neither can tell a crashed sibling from one that still sends.

| Share while the sibling is silent | Survivor of a crash | Weakness |
| --- | --- | --- |
| A half (not built) | a half | Every crash halves the site's uplink |
| By the cameras that send here (not built) | all | Relays have no cameras, and switching cameras off takes the rate from audio and from relayed streams |
| **By the sites that follow this gateway** | all | The share of a site that fails during the sibling's absence stays unused |

**Choice.** The limit concerns what other sites are sent, and each of them follows one gateway. It states its choice in
`PathHealth::follows_sibling`. The siblings exchange the sites that they have sessions with, so that a site that was
already down costs nothing, while one that only the sibling reached does count.

**Failures.** That rule alone passed its unit tests, but the case on real processes still had 2.4 and 3.6 Mbps. Its cut comes
at the start, so each gateway had met only one other site. A further cap by the share of the configured cameras left 2.4 Mbps in one run,
because that site configures none. Without 3 s of contact, every configured peer now counts as a site.

**Remaining.** A site that was down at the last contact, or is new, and then reaches only one gateway is unknown to
the other. The shares can then exceed 1 by that site's part. A gateway without followers keeps an equal share, because a
share of 0 would cut off the guests of a survivor whose only other site has failed.
