# A very low uplink limit is exceeded (open)

- **Found by:** An independent tester (a model).
- **Symptom:** With `uplink_limit_mbps = 0.1`, a stream of 0.18 Mbps is granted and delivered.
- **Cause:** Not traced. No capacity estimate falls below 0.4 Mbps, and the file accepts a lower limit.
- **Fix:** None.
- **Expected failure:** `uplink_limit_below_floor_is_exceeded` in `tests/known_issues`.
