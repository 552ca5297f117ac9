# Instants are out of sync just after a machine's pause (open)

- **Found by:** An independent tester (a model).
- **Symptom:** After a pause of 120 ms that a gateway's clocks did not count, 5 instants spanned up to 120 ms.
- **Cause:** No local clock shows the pause, so the old offsets apply until packets contradict them.
- **Fix:** The error no longer lasts, but its first seconds remain.
- **Expected failure:** `machine_pause_breaks_sync` in `tests/known_issues`.
