# A short dip of an uplink blanks the viewer for seconds after it has ended

- **Found by:** An independent tester (a model).
- **Symptom:** An uplink with a queue of 15 ms falls from 200 to 3 Mbps for 1.5 s, under two streams of 3.6 Mbps. Every
  rank then stays refused as `link_full`, mostly for 4 to 4.7 s after the recovery.
  - With 2 Mbps for 3 s and a queue of 25 ms, 5 of 12 dips took over 3 s, and the longest 22 s.
  - A queue of 100 ms gives at most 1.5 s.
  - Release 0.3.0, and builds without [the burst measurement](bug-short-queue-hides-uplink-drop.md), resume after 0.1 s,
    because they do not notice the dip.
- **Cause:** The dip left a `drop_backlog` in the link's model, and delays cannot raise such a link's estimate.
  - The `DropDetector` fitted the overflows that `respond_to_burst_overflow` had already measured.
  - At 3 Mbps the backlog of an overshoot rises in trains of 12 ms, and it reached 27 ms. Refuting a `drop_backlog` of
    19 ms takes 29 ms, so it stayed until its lease of 4 or 32 s expired.
  - Overshoots were 5 s apart, even with every stream refused.
- **Fix:** A burst overflow restarts the `DropDetector`'s window. An overshoot exceeds the `drop_backlog` by at least
  one train. An idle link below its earlier rate is probed every second. On real processes, the gaps after the two
  kinds of dip above fell from up to 32 s (8 of 16 over 4 s) to at most 1.2 s (11 dips).
- **Failed attempts:** Counting each train's own bytes in `find_max_lossless_backlog` also changed fast policed links,
  and failed an `AccessLineTest`.
- **Cost:** An idle link behind a policer or a short queue gets an overshoot every second instead of every 5 s, for a
  minute after a decrease. In the simulator, after 3 s at 3 Mbps behind a queue of 10 ms, 4 of 60 gaps exceeded 2.5 s
  instead of 1, measured without the longer overshoot.
- **Remaining:** [A longer dip](bug-long-uplink-dip-blanks-viewer.md) still blanks the viewer for seconds.
- **Test:** `UplinkDipTest` and `short_uplink_dip_blanks_viewer`.
