# Probes of a link without frames drop track messages

- **Found by:** An independent tester (a model).
- **Symptom:** An uplink with a queue of 15 ms falls to 3 Mbps, and both of its streams are refused. A track of 40 kbit/s
  then loses 2 to 8 of about 1,970 messages in 40 s (4 of 4 runs). Behind a queue of 100 ms it loses none. Release 0.3.0
  lost 2 messages in 1 of 4 runs. [The fix for short dips](bug-short-uplink-dip-blanks-viewer.md) made no difference.
- **Cause:** `Prober::get_extension` extends the backlog on a path without frames, although it may carry tracks. The
  padding overflows the queue, which can drop both copies of a message, since they are 3 ms apart.
- **Fix:** While the gateway sends tracks to other sites, no probe through its uplink gets `idle_extension`. The case
  then lost no message in 10 runs, against 3 and 4 messages in 2 runs without the fix.
- **Recovery:** The longest time until the top rank returns after a dip, in the simulator, with a track and 8 seeds,
  before and after the fix:

  | Dip | Queue of 10 ms | 15 ms | 19 ms | 100 ms |
  | --- | --- | --- | --- | --- |
  | 1.5 s | 0.4, 0.4 s | 1.3, 1.6 s | 1.8, 1.5 s | 1.5, 1.5 s |
  | 4 s | 1.5, 2.9 s | 3.9, 1.3 s | 1.4, 1.6 s | 1.6, 1.4 s |
  | 35 s | 6.5, 6.7 s | 6.3, 1.2 s | 6.4, 1.6 s | 1.5, 1.6 s |

- **Remaining:** The smallest train takes 12 ms at 3 Mbps, and probes still overflow a queue of 15 ms: the simulated
  uplink drops 63 to 71 packets in 30 s, against 76 to 153 before. A lost message therefore remains possible.
- **Tests:** `probes_drop_track_messages`, and `ShortQueueTrackTest`. The simulator lost no message even without the
  fix, so that test fails on the dropped packets or on the recovery time.
