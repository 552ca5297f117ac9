# A stream that barely fits displaces a small one that does (open)

- **Found by:** A developer (a model), with other seeds of `AdmissionTest.RankOrderHolds*`.
- **Symptom:** An uplink of 4.7 Mbps has streams of 3, 1.5 and 0.06 Mbps at ranks 2 to 4. On 17 of 40 seeds, rank 4 gets
  under 90% of its frames while rank 3 is admitted, or alternates with it.
- **Cause:** Ranks 2 and 3 fit the uplink within the error of their measured rates, and rank 4 then does not. On 3 of
  20 seeds rank 3 gets 98% of its frames or more and rank 4 almost none, which is rank order and no fault, though the
  case fails. The fault is the alternation: a measured rate moves by more than the headroom of 3%. Ranks 3 and 4 are
  refused 1 to 8 times in 120 s.
- **Fix:** None. A wider headroom would refuse streams that fit.
- **Attempts, both undone:** One admitted claim of up to 2% of a budget may exceed it. With that rule in every budget, the
  failing seeds of the case fell from 10 of 20 to none, but a downlink could then be filled to 101%. On the uplink alone,
  one seed still failed. In 12 runs of 60 s, rank 4 then got under 90% in 1 run instead of 4, but rank 2 lost frames in
  3 runs instead of 1: up to 0.3% instead of 0.1%. Rank 3 alternated as often as before.
- **Expected failure:** `marginal_stream_displaces_small_stream` in `tests/known_issues`.
