# Starved gateways lose frames of the top rank (open)

- **Found by:** A developer (a model), on two loaded cores.
- **Symptom:** Quality fell, standbys replaced live gateways, and recoveries were missed. With turns, wakeups and
  batches of 20 ms, the simulator delivers 62 to 88% of the top rank. With 40 ms and a deadline of 600 ms, 4 of 8
  recoveries take 1.02 to 1.3 s, although the same runs without the crash have no gap above 0.28 s.
- **Cause:** Not found. Once a turn takes 20 ms, every periodic job is due in each.
- **Fix:** None. false-takeovers.md has the attempts.
- **Expected failure:** `starved_gateways_lose_top_rank` and `slow_recovery_on_starved_machine` in
  `tests/known_issues`.
