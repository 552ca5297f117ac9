# How the simulator advances time

## Problem

Every protocol decision is tuned in the simulator, so its speed bounds the rate of experiments. The 8-site scenarios move
about 230,000 datagrams per simulated second, which leaves 4 µs per datagram for real time, protocol code included. The
64- and 256-site scenarios need several cores, and a seed must still replay byte for byte.

## Options

| option | why not, or what it gave |
| --- | --- |
| One global priority queue, one `advance` per datagram | Not built. With 16,000 datagrams in flight a heap operation misses the cache, consecutive events belong to different sites, and a real host reads batches anyway. It cannot use threads. |
| Fixed steps of 250 µs with a timing wheel per site | Chosen. Constant cost per datagram, and batches like those of a real socket. |
| Sites run alone for the shortest link delay, then exchange datagrams | Chosen. It is conservative parallel simulation with the link delay as lookahead, and it also keeps one site in the cache on one thread. |

Replay across thread counts needed three things: each link has its own random stream; a window ends at every scenario
event, so the network model is read-only apart from a site's own queues; and arrivals within a step are sorted by time and
source, so the order does not depend on where windows end. A test compares one thread, three threads and a run that is
interrupted every 1.7 ms.

The network model stores no packets. A FIFO is only the time at which its line falls idle, and the uplink and the link are
computed at once when a packet is sent. The price is that packets already queued keep their departure times when a rate
changes, an error of at most `queue_ms` once per event.

## Measurements

`spin_storm`, 12 s plus 3 s of lead time, full rate, one thread, on a machine with other load:

| change | CPU time |
| --- | --- |
| first version | 15.9 s, a third of it in the simulated cipher's XXH3 compiled for SSE2 |
| XXH3 through its run-time dispatcher, and prefetching a datagram one step before delivery | 10.4 s |

The two were measured together. After them the simulator's own code is about a tenth of the profile; the rest is protocol
code, with no function above 7%.

## Wrong guesses

- The payload seed was first `hash(camera) ^ hash(capture time)`. It is symmetric, and a test with small integers for both
  found 1,226 distinct digests in 2,500. It is now a chained hash.
- The loss breakdown first judged idle capacity by counting copies at the stream rate plus 6%. On `bad_links` that blamed
  17 points on idle capacity while the uplinks were 95% busy with loss repair. It now also requires the measured traffic to
  leave room.
- The first three-hour run showed the heap rising from 6.5 to 7.9 MB without levelling off. The cause was the simulator:
  each of a wheel's 1,024 buckets kept the largest capacity that it had ever needed. With storage handed from bucket to
  bucket the same run stays between 4.8 and 5.1 MB.

## Speed with the full protocol

CPU time of `./run simulate SCENARIO --rate-scale X` on shared AMD EPYC machines.
Simulated time includes the 3 s before time 0. A range is that of three to five runs.

| scenario | rate scale | simulated | CPU time | peak memory |
| --- | --- | --- | --- | --- |
| `spin_storm`, 8 sites | 1 | 38 s | 28 to 31 s | |
| `spin_storm` | 0.1 | 38 s | 10 to 12 s | |
| `festival`, 64 sites | 0.1 | 28 s | 210 to 300 s | 1.4 GB |
| `festival` | 1 | 28 s | 650 s | 6.3 GB |
| `festival_256` | 0.1 | 28 s | 1,810 to 2,340 s | 8.3 GB |

About nine tenths of that is protocol code. Heartbeats, feedback and estimation do not shrink with the rate, so a tenth of
the rate is less than three times as fast.
