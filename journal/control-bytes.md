# Control bytes between sites

**Problem.** Control traffic does not shrink with the streams. In the first 10 s of `festival` it was 5.8% of the payload
bytes, and each 1% costs about 0.3 points of `view_quality`. Counting bytes by chunk type showed where they went.

| finding | change | gain |
| --- | --- | --- |
| Half of all peering messages were second copies, on links that lose 0.02%. | Second copies share 0.1% of the uplink unless the path is lossy. | Not measured by itself: the forest's message rate fell at the same time. |
| State values were 43 of the remaining 62 MB on 24 sites, and each differs little from the one before. | DEFLATE with the last acknowledged value as dictionary. | See below. |

Simulated, 14 s, three seeds. Each cell is control bytes per payload byte / `view_quality`:

| | `festival`, first 24 sites | `rehearsal` |
| --- | --- | --- |
| whole values | 2.43% / 74.9 | 0.47% / 87.1 |
| deltas | 1.38% / 75.2 | 0.27% / 87.2 |

Doing it in the transport keeps every message a complete, idempotent value for its users. The base is an acknowledged
version, not the last one sent, so a lost packet never makes a later one undecodable. zlib was chosen over zstd, without
measuring zstd, because raw DEFLATE has no frame header and the deltas have only tens of bytes.

What remains is mostly the 49 bytes of IP, UDP and session header per packet, so only fewer packets would gain more.

## 256 sites

Three layers, no time references, `rate_scale` 0.1, simulated, one run each. The figures are kbit/s of both gateways of the mean site from 2 to 5 s,
while the trees still settle. Each packet's headers count for its first chunk other than feedback.

| | before | each topic's share of the uplink halved |
| --- | --- | --- |
| peering messages, with the copies for standbys | 697 | 564 |
| heartbeats and feedback on links between active gateways | 458 | 495 |
| heartbeats to and from standbys | 210 | 209 |
| adverts | 191 | 102 |
| routes | 183 | 137 |
| acknowledgements | 183 | 157 |
| offers | 155 | 97 |
| clock reports | 104 | 104 |
| all, with the rest | 2,268 | 1,960 |
| `view_quality` from 2.5 to 5 s | 0.652 | 0.643 |

The share now falls with the square root of the neighbour count above 64. That trades 0.9 points in this run for 14% of the control bytes. Fewer messages
mean more heartbeats, since a message replaces one. Routes and adverts exceed one fragment at this size, so they get no delta coding, which is
the next thing to try.

The target of 1.6 Mbps is not met. At b861205 and `rate_scale` 0.05, over the first 12 s and the 3 s before them, the median active gateway sent 1.71 Mbps,
and 2.16 together with its standby. That run scored 0.617 without a violation. It ends before the crash, and its start weighs more than in a full run.
