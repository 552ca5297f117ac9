# A short dip of an uplink blanks the viewer for seconds after it has ended

- **Found by:** An independent tester (a model).
- **Symptom:** An uplink with a queue of 15 ms falls from 200 to 3 Mbps for 1.5 s, under two streams of 3.6 Mbps. Every
  rank then stays refused as `link_full`, mostly for 4 to 4.7 s after the recovery.
  - With 2 Mbps for 3 s and a queue of 25 ms, 5 of 12 dips took over 3 s, and the longest 22 s.
  - A queue of 100 ms gives at most 1.5 s.
  - Release 0.3.0, and builds without [the burst measurement](bug-short-queue-hides-uplink-drop.md), resume after 0.1 s,
    because they do not notice the dip.
- **Cause:** `respond_to_burst_overflow` lowers the link's estimate within the dip. Why the probes then raise it later
  than after a standing queue was not traced. By reading, a `drop_backlog` spaces them by 5 s.
- **Fix:** None yet.
- **Test:** `short_uplink_dip_blanks_viewer`.
