# The top rank loses frames behind a policer or beside TCP (open)

- **Found by:** An independent tester (a model).
- **Symptom:** In the simulator, the top rank gets 63 to 68% of its frames behind a policer with a burst size of 4 ms,
  and 93 to 100% beside a TCP upload under fq_codel. A full Wi-Fi hop showed it on real processes, and has no test.
- **Cause:** Not traced for these scenarios.
- **Fix:** None. line-conditions.md has the attempts.
- **Expected failure:** `top_rank_loses_frames_behind_policer` and `top_rank_loses_frames_beside_tcp` in
  `tests/known_issues`.
