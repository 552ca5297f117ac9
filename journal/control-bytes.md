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
