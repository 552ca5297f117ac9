# A browser's move to another edge

## Problem

When an edge was killed or paused at the peak, the p99 of the spectators' longest gap was 0.67 to 1.51 s, against a limit of 1 s
and a target of 500 ms. That was on loopback. Every spectator of the failed edge needs a TCP and TLS handshake and a ticket
check at the same moment, at edges that have just gained load. On a real line, the move also takes five round trips: TCP, TLS,
the upgrade, the view and its frames.

## Options

| Option | Why not, or why |
| --- | --- |
| Handshakes take CPU time from upper layers | Dropping every upper layer frees only a quarter of a core's time, and all viewers would pay. It saves no round trip |
| TLS resumption | The edges would have to share a ticket key, and a browser resumes only with the same host name. It saves one signature, and neither the key exchange nor a round trip |
| A standby connection (chosen) | The move needs one round trip and no handshake. It doubles the edges' connections |

A standby is an ordinary session that has made no request, so no message was added. It is not in the list that the last hop
polls. It does return the tokens of its heartbeats, so its round trip and clock bound are current when it gets the view.

The standby is the fastest of the edges that the page has tried, in any site. Preferring another site would shorten the loss of
a whole site, but would send viewers across an ocean whenever one process fails.
