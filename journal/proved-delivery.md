# Deliver only what is proved, also without a time source

## Problem

0.4.0 required a proof only between two sites with a time source. Otherwise it delivered on the estimated offset with a
margin of 10.5 ms. Packets cannot separate an offset from route asymmetry, so routes of 180 and 100 ms broke the window in
every instant. Each fix had added a hypothesis: a drained queue, a healed route, a false step, an inherited error.

## Options

`viewcast simulate scenarios/studio_day.json --rate-scale 0.1`, seeds 1, 2 and 3:

| Version | References | View quality | Coverage | Late frames | False claims |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 2 ms | 0.697, 0.699, 0.695 | 0.996 | 0 | 0 |
| Proof only | 2 ms | 0.694, 0.702, 0.697 | 0.996 | 0 | 0 |
| 0.4.0 | None | 0.643, 0.641, 0.640 | 0.949 | 138 to 167 | 171 to 228 |
| Proof only | None | 0.367, 0.365, 0.364 | 0.616 | 0 | 0 |

## Choice

Every remote frame and message needs a proof. The estimate serves only scheduling, so the votes, path histories, queue
hypotheses, the excess error bound, the deferral of new sessions and the standby's clock sampler are gone. The estimate
no longer remembers an asymmetry either: it converges to equal delays. The step detection stays, since it finds pauses.

A relay learned from the votes which sites a receiver reaches. The receiver now sends `ConnectedClocks`, and only to a
gateway that has a peer without a verifying reference, so a space with references pays nothing.

## What failed

- Relayed bounds waited 5 s for an established session. Without a source, a takeover then left a relayed view blank for
  over 1 s. They are now sent at once.
- The deadline margin was the largest over a site's sessions. After a one-way detour, a restarted standby's margin
  refused a provable stream for 2.5 s. It is now the least, and the viewer drops what it cannot prove.
- Without the votes, successive reports were equal, so the transport stopped sending them. Young sessions lost their
  clock samples, and four failover tests failed. A report now has a send time.
- The estimate follows a pause beside a route change within seconds, and then refuted the reference before the pause was
  confirmed. The reference is now judged together with the suspected pause.
- The changed traffic exposed a race after an outage: a standby whose redial succeeded first took over. It now waits 2 s.
