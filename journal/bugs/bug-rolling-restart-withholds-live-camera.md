# A rolling restart withholds a live camera

- **Found by:** An independent tester (a model).
- **Promise:** Gateways can restart one at a time, 2 s apart, and instants resume within 1 s of a gateway fault.
- **Trigger:** A site has an ended `air off`. x264 with lookahead feeds `camera --live`, and the gateways restart 2.2 s
  apart.
- **Symptom:** A viewer at another site has a gap of 3 to 5 s. Without the earlier `off`, or before the
  [lookahead fix](bug-encoder-lookahead-leaks-after-air-on.md), it is 0.1 s. Release 0.3.0 has no such wait.
- **Cause,** by reading: `AirSwitch::update_state` in `src/core/gateway/air_switch.cpp` dates every ended `off` at the
  gateway's start, and `AccessControl::may_send` then waits for the camera's lookahead. The standby takes over meanwhile.
- **Fix:** A gateway tells its siblings and its disk how long each source has been on the air. A gateway dates its own
  `on` back by such a duration, if the message's ledger includes every command that it knows itself. The time in transit
  or on the disk only makes the date later, so no clocks are compared. A wall-clock time in the file was rejected: a step
  of that clock would release hidden pictures.
- **Cost:** One appended field in `AirLedgers`. The state file is rewritten 13 times in the hour after an `on` or a start,
  at intervals that double. A gateway with neither source, as with a file and a sibling of 0.3.0, still waits.
- **Tests:** `rolling_restart_withholds_live_camera` (the gap fell from 3.13 to 0.07 s), and
  `AirSwitchTest.ARestartedGatewayDates*`.
