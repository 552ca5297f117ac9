# Lower ranks get an upper layer that the top rank lacks (open)

- **Found by:** A developer (a model), with other seeds of `SourceRoutingTest.AKeyFrameThatBarelyFits*`.
- **Symptom:** Four equal streams have key frames that barely fit the deadline. On 3 of 15 seeds, rank 1 has no upper
  layer for 6 s, while lower ranks have theirs.
- **Cause:** Traced in part. Each stream's key-frame size is estimated from its own few key frames. On two failing seeds,
  rank 1's estimate was 12 to 20% too high in the first second, when it was refused. On one it stayed 3% above rank 2's.
  It did not show on those seeds with constant frame sizes.
- **Failed attempt:** Updating the descriptor on each change of 2.5% in the key-frame size left the same 6 of 40 seeds
  failing.
- **Failed attempt:** The first key frame's ratio rests on one delta frame. Correcting it with the mean of the first 15
  also left 6 of 40 seeds failing, five of them the same.
- **Expected failure:** `lower_rank_admitted_instead_of_higher` in `tests/known_issues`.
