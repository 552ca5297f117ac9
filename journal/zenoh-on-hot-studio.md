# Zenoh on `hot_studio`

## Question

Does a general relay, well tuned, make the forest unnecessary? The testbed's emulator carries only UDP, and Zenoh is at its
best on TCP, so `bench/zenoh_scenario` runs the same network model between TUN interfaces.

## Tuning

Two draws of the scenario were used: A, with `nyc` as the hot studio, and B, the one in `scenarios/`. Runs took 15 s. Trees
came from a local search over spanning trees with the true capacities and rankings, or were picked by reading them.

| setup | A | B |
| --- | --- | --- |
| All links, all streams, BBR | 0.13 | 0.18 |
| The same, queues of 3 batches instead of 16 | 0.11 | |
| A tree, all streams (12 s) | 0.25 | |
| Other trees, with 4 to 10 streams | 0.19 to 0.47 | 0.27 to 0.30 |
| The best tree, with its best stream limit (6 and 5) | 0.54, 0.45, 0.49 | 0.37 |
| The same, one more stream | 0.28 | 0.36 |
| The same, queues of 3 | 0.42 | |
| The same, blocking 20 ms before a drop instead of 1 ms | 0.47 | |
| That tree, 5 streams: BBR / CUBIC / Zenoh's QUIC link | 0.46 / 0.05 / 0.03 | |
| viewcast on the testbed that day, with no tuning | 0.999 | 0.948 |

The QUIC result was not examined further; it is as low as CUBIC's on the same lossy links.

## Why it stays low

- All streams follow one tree, so most uplinks are unused. Viewcast builds a tree per stream.
- Nothing limits admission. Under overload `ss` showed round trips 50 ms above their minimum on each hop, up to 20% of bytes
  retransmitted, and several megabytes unacknowledged, behind which priorities no longer apply.
- One lost packet holds back every stream of the connection for a round trip.

## What failed

With one emulator thread, 20 to 30% of packets were over 5 ms late, because writing to a TUN interface runs the receiver's
TCP stack. Those runs were discarded. With a writer thread per site at most 1% were, and every run prints that share.

## The command

`zenoh_scenario` puts one Zenoh router in a network namespace per site, behind the testbed's network model. Zenoh gets
TCP with BBR and large buffers, and priorities computed from all viewers' rankings. It need not keep the promises: every
frame that reaches a viewer's site within the deadline scores.

```sh
mkdir tls && bench/create_tls_files.sh tls
build/zenoh_scenario scenarios/hot_studio.json --tls-directory tls --duration-s 15 \
  --links nyc:mex,lon:sto,sel:bkk,mad:sto,nyc:sto,nyc:sel,nyc:sfo --stream-limit 5
```
