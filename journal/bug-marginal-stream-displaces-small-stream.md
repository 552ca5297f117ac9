# A stream that barely fits displaces a small one that does (open)

- **Found by:** A developer (a model), with other seeds of `AdmissionTest.RankOrderHolds*`.
- **Symptom:** An uplink of 4.7 Mbps has streams of 3, 1.5 and 0.06 Mbps at ranks 2 to 4. On 17 of 40 seeds, rank 4 gets
  under 90% of its frames while rank 3 is admitted, or alternates with it.
- **Cause:** Not traced.
- **Fix:** None attempted.
- **Expected failure:** `marginal_stream_displaces_small_stream` in `tests/known_issues`.
