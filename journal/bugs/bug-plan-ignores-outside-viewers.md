# Bug: plan ignores outside viewers

- **Found by** an independent tester (a model). By reading, release 0.3.0 has it too.
- **Promise.** `plan` ranks upgrades by their gain in view quality. planning.md does not list this omission.
- **Trigger.** An outside viewer's streams fill its site's uplink.
- **How it showed.** The status gives a quality of 0.72 and blames the uplink. `plan` gives today's quality as 1.000,
  and a gain of 0.0 +/- 0.0 for that uplink, without a warning. With the viewer at another studio, the gain is 28 points.
- **Cause.** `read_viewers` in `status_reader.cpp` does not record whether a viewer is outside, so each one is simulated
  on its studio's LAN.
- **Fix.** The status marks such viewers, and the scenario key `last_hop.uses_access_line` sends their packets through the
  site's uplink and downlink. The simulated gateway finds them outside by their round trip. The case now plans with the
  measured 0.720, and finds 28 points. Their real delay is not in the status; the plan assumes 10 ms.
- **Tests.** `tests/known_issues/cases/plan_ignores_outside_viewers.py`, `SpaceRecording.ChargesTheUplinkForEachOutsideViewer`
  and `NetworkModelTest.LastHopThatUsesTheAccessLineIsLimitedByItInBothDirections`.
