# Lower ranks get an upper layer that the top rank lacks (open)

- **Found by:** A developer (a model), with other seeds of `SourceRoutingTest.AKeyFrameThatBarelyFits*`.
- **Symptom:** Four equal streams have key frames that barely fit the deadline. On 3 of 15 seeds, rank 1 has no upper
  layer for 6 s, while lower ranks have theirs.
- **Cause:** Not traced. It did not show on those seeds with constant frame sizes.
- **Fix:** None attempted.
- **Expected failure:** `lower_rank_admitted_instead_of_higher` in `tests/known_issues`.
