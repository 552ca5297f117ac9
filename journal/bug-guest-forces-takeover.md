# A guest can force a takeover (open)

- **Found by:** A reviewer (a model), by reading.
- **Symptom:** Four viewers with one guest credential connect only to a standby, which then replaces the healthy active
  gateway.
- **Cause:** `ReachabilityMonitor` counts connections, whoever holds them.
- **Fix:** None attempted.
- **Expected failure:** `guest_forces_takeover` in `tests/known_issues`.
