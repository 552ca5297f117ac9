# A dip of several seconds behind a short queue blanks the viewer after it has ended

- **Found by:** A developer (a model), while fixing [the short dip](bug-short-uplink-dip-blanks-viewer.md).
- **Symptom:** An uplink with a queue of 15 ms falls from 200 to 3 Mbps for 4 s, under two streams of 3.6 Mbps. Every
  rank then stays refused as `link_full`, mostly for 3 to 5 s after the recovery, and in 1 of 8 dips for 11 s. Release
  0.3.0 took 1.8, 2 and 32 s in three dips.
- **Cause:** Traced in the simulator. Within the dip, the idle link's probes overflow the queue. The delay model counts
  packets as queued if they were dropped under 32 ms of delay, so the estimate rises and a stream is admitted. That
  increase fails, and the real recovery then proceeds in steps of 10% and through a test for a token bucket. If the
  failure leaves a `drop_backlog` of `kMaxDropBacklog`, `record_lossless_backlog` keeps it for 30 s.
- **Fix:** None yet.
- **Failed attempts:** Counting two or more losses next to 10 ms of delay as an overflow left 6 of 540 simulated gaps
  over 2.5 s instead of 7, and failed an `AccessLineTest` at more seeds.
- **Test:** The expected failure `long_uplink_dip_blanks_viewer`.
