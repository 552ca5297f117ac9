# Replacing an active gateway that has lost the other sites

## Problem

The audit cut one gateway's paths to the other sites and left its LAN alone. Its standby still heard it, so the site stayed
cut off for as long as the fault lasted. A cut of the whole site looks the same to the active gateway, and must not make the
two swap roles over and over.

## Options

| option | outcome |
| --- | --- |
| The active gateway steps down when all its links are closed | Not built. In a cut of the whole site the successor does the same, and every swap interrupts the local viewers. An idle link closes only after 3.2 s. |
| Compare when each gateway last heard another site | Not built. It misses a cut of the outbound direction, and a standby hears a site only every 1.2 s. |
| The active gateway reports missing acknowledgements, all gateways ping, and a standby that gets replies takes over | Chosen. The feedback block already had a flag that asks for a reply. |

## Details that mattered

- Isolation is the time since the last *new acknowledgement*, not the age of the acknowledged packet. With the age, a round
  trip above the 300 ms timeout would isolate every active gateway while its standby got replies, for ever.
- The standby counts only replies to packets that it *sent after* it learned of the isolation. Heartbeats report older packets
  for up to 1.2 s after a cut of the site's outbound direction.
- It then waits 400 ms. When a whole site returns, both gateways ping every 100 ms, so the active one may lose three pings
  before it is replaced.
- An isolated gateway stops replicating its paths, because it closes its links and the successor needs their estimates.

With 30 ms links the other site follows the standby within 1.3 s of a cut in either or both directions. Cuts of the whole site
of 0.45 to 30 s, and a round trip of 800 ms, cause no takeover (`tests/gateway/isolation_test.cpp`).

## Not covered

A gateway that loses only some sites stays active; the trees reach those sites through relays. After a cut of over 10 s the
sessions have ended, and the standby may reconnect first and take over once.
