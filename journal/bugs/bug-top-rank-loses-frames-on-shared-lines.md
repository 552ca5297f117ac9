# The top rank loses frames behind a policer or beside TCP (open)

- **Found by:** An independent tester (a model).
- **Symptom:** In the simulator, the top rank gets 63 to 68% of its frames behind a policer with a burst size of 4 ms,
  and 93 to 100% beside a TCP upload under fq_codel. Behind a full Wi-Fi hop, 2 of 20 seeds are below 98%,
  the worse at 95%. Real processes showed that too.
- **Cause:** For the policer, that of [the short downlink queue](bug-short-downlink-queue-breaks-top-rank.md). Not traced
  for TCP and Wi-Fi.
- **Fix:** The policed downlink is fixed there, and `top_rank_loses_frames_behind_policer` is a regression test.
  line-conditions.md has the attempts for the others.
- **Expected failure:** `top_rank_loses_frames_beside_tcp` and `top_rank_loses_frames_behind_wifi` in
  `tests/known_issues`.
