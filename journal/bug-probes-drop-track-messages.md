# Probes of a link without frames drop track messages

- **Found by:** An independent tester (a model).
- **Symptom:** An uplink with a queue of 15 ms falls to 3 Mbps, and both of its streams are refused. A track of 40 kbit/s
  then loses 2 to 8 of about 1,970 messages in 40 s (4 of 4 runs). Behind a queue of 100 ms it loses none. Release 0.3.0
  lost 2 messages in 1 of 4 runs. [The fix for short dips](bug-short-uplink-dip-blanks-viewer.md) made no difference.
- **Cause:** `Prober::get_extension` extends the backlog on a path without frames, although it may carry tracks. The
  padding overflows the queue, which can drop both copies of a message, since they are 3 ms apart.
- **Fix:** None yet. A trial build without `idle_extension` lost no message in 4 runs. Its effect on the recovery of
  estimates was not measured.
- **Test:** `probes_drop_track_messages`.
