# `doctor` said "off the air" just after `air on`

Found in a user trial (a model), in four of five tries.

**Cause.** The status took its problems from the monitor's last sample, which is up to 1 s old. A standby also replaced its own air
state by that of the active gateway's last report.

**Fix.** An answer derives the own site's `off_air` notices from the state that it reports, and a standby keeps its own state.

**Test.** `SpaceMonitor.AnAnswerHasTheCurrentAirStateAndNotTheRecordedOne`.
