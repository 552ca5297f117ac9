# A very low uplink limit is exceeded

- **Found by:** An independent tester (a model).
- **Symptom:** With `uplink_limit_mbps = 0.1`, a stream of 0.18 Mbps is granted and delivered.
- **Cause:** `CapacityArbiter` raised the limit to the least estimate, 0.4 Mbps.
- **Fix:** The limit applies after that floor. Control traffic is not paced, and can exceed so low a limit by itself.
- **Test:** `AccessLineTest.AnUplinkLimitBelowTheLeastEstimateHolds`, and `uplink_limit_below_floor_is_exceeded` in
  `tests/known_issues`.
