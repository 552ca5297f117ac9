# A dip of several seconds behind a short queue blanks the viewer after it has ended

- **Found by:** A developer (a model), while fixing [the short dip](bug-short-uplink-dip-blanks-viewer.md).
- **Symptom:** An uplink with a queue of 15 ms falls from 200 to 3 Mbps for 4 s, under two streams of 3.6 Mbps. Every
  rank then stays refused as `link_full`, mostly for 3 to 5 s after the recovery, and in 1 of 8 dips for 11 s. Release
  0.3.0 took 1.8, 2 and 32 s in three dips.
- **Cause:** Traced in the simulator. Within the dip, the idle link's probes overflow the queue. The delay model counts
  packets as queued if they were dropped under 32 ms of delay, so the estimate rises and a stream is admitted. That
  increase fails, and the real recovery then proceeds in steps of 10% and through a test for a token bucket. If the
  failure leaves a `drop_backlog` of `kMaxDropBacklog`, `record_lossless_backlog` keeps it for 30 s.
- **Fix:** Two rules, both only for a line below half of its peak rate.
  1. An increase of a link must also hold if every packet that its window lost was an overflow (`LinkFit`). That removes
     most false increases, and so the caution that followed them.
  2. A line without frames loses none if an increase fails. It skips the steps of 10%, the hold of 30 s and the 1.5 s
     of the test for a token bucket, once the retry interval has passed (`CapacityArbiter::is_idle_retry_due`).

  The design review proposed a trial rate for sustained padding. It was not built: the traces showed that the probes
  already measure the recovered line, and that only these two causes kept the estimate low.
- **A third cause,** which `ShaperRecoveryTest` hit with the new timing. A last hop's window of 0.9 s must hold two probes
  to confirm an increase. The one requested probe could follow each periodic one by 0.8 s, so that the increase stayed
  suspected for over 35 s. Such a line now gets two requested probes.
- **Result,** simulated: the top rank's longest gap after the recovery, as the mean and the maximum of seeds 1 to 12,
  which also guided the rules. The uplink falls to 3 Mbps under two streams of 3.6 Mbps, 40 ms away.

  | Dip | Before | After |
  | --- | --- | --- |
  | Twice 4 s, queue of 15 ms | 3.6, 5.3 s | 0.9, 1.7 s |
  | Twice 4 s, queue of 8 ms | 0.5, 3.2 s | 0.4, 1.4 s |
  | Twice 4 s, bucket of 60 kB | 1.0, 6.2 s | 0.8, 2.0 s |
  | 4 s, two receiving sites, queue of 15 ms | 1.4, 2.0 s | 1.4, 2.0 s |
  | 4 s, two receiving sites, queue of 5 ms | 2.5, 3.4 s | 1.8, 2.4 s |
  | 30 s, queue of 15 ms | 4.5, 7.3 s | 1.5, 4.6 s |
  | 30 s, bucket of 500 kB | 7.9, 11.4 s | 2.5, 6.0 s |

- **Cost:** Behind a large bucket that stays slow, streams are granted in vain more often: 166 instead of 61 times in the
  last row. Each such overflow can cost live tracks messages, which was not measured.
- **Remaining:** [A long round trip, and lines that still carry a stream](bug-idle-line-reported-full.md).
- **Failed attempts:** Counting two or more losses next to 10 ms of delay as an overflow left 6 of 540 simulated gaps
  over 2.5 s instead of 7, and failed an `AccessLineTest` at more seeds.
- **Tests:** `UplinkDipTest.TheTopRankReturnsSoonAfterALongDip`, which replaces the real-time case
  `long_uplink_dip_blanks_viewer` with the same limit, and `CapacityArbiterTest`.
