# A takeover takes over 1 s in a large space (open)

- **Found by:** A developer (a model).
- **Symptom:** In the simulator, a site with 47 neighbours and an uplink of 1 Mbps has gaps of up to 2.3 s after a
  crash. With 63 neighbours of 10 cameras, 130 ms away, and 1.6 Mbps, they last 1.06 s.
- **Cause:** The successor sends its whole state to every neighbour, and its requests wait behind that. failover.md has
  an attempt.
- **Fix:** None.
- **Expected failure:** `slow_takeover_in_large_space` in `tests/known_issues`.
