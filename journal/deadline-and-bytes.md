# Where the deadline and the bytes go

`simulate --loss-breakdown` prints these means over the remote frames that viewers got, other than key frames. The figures are
milliseconds at the full rate, over 8 generator seeds, or 4 for `ample_day`.

| stage | `studio_day` | `hot_studio_day` | `ample_day` |
| --- | --- | --- | --- |
| camera | 60 | 65 | 60 |
| propagation on the fastest path | 84 | 96 | 91 |
| serialization | 2 | 3 | 0 |
| **roofline** | 146 | 165 | 151 |
| camera to gateway | 2 | 3 | 4 |
| queues and detours | 53 | 53 | 17 |
| the rest of the instant | 35 | 26 | 28 |
| last hop and playout | 2 | 1 | 1 |
| unused | 63 | 53 | 99 |
| share of the uplinks' bytes that a viewer of the receiving site showed | 0.77 | 0.88 | 0.66 |

Of the queues, 5 to 8 ms at each hop are our pacer's; [key-frame-scheduler.md](key-frame-scheduler.md) has the gain of halving them.
Counting 7 ms a hop in the auction's targets and predictions gained nothing beyond the noise: 77.8 against 77.5 on
`large_keyframes`, and 67.8 for both on 14 s of `festival_day`.

Headers take 53 of 1,500 bytes, of which 44 are IP, UDP and the authentication tag, so they stay. The bytes that nobody showed
also include parity, probes, control, prefetched layers and copies to sites that only relay.
