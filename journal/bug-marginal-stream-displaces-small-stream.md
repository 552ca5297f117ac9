# A stream that barely fits displaces a small one that does (open)

- **Found by:** A developer (a model), with other seeds of `AdmissionTest.RankOrderHolds*`.
- **Symptom:** An uplink of 4.7 Mbps has streams of 3, 1.5 and 0.06 Mbps at ranks 2 to 4. On 17 of 40 seeds, rank 4 gets
  under 90% of its frames while rank 3 is admitted, or alternates with it.
- **Cause:** Ranks 2 and 3 fit the uplink within the error of their measured rates, and rank 4 then does not. On 3 of
  20 seeds rank 3 gets 98% of its frames or more and rank 4 almost none, which is rank order and no fault, though the
  case fails. The fault is the alternation: a measured rate moves by more than the headroom of 3%. Ranks 3 and 4 are
  refused 1 to 8 times in 120 s.
- **Fix:** None attempted. A wider headroom would refuse streams that fit.
- **Expected failure:** `marginal_stream_displaces_small_stream` in `tests/known_issues`.
