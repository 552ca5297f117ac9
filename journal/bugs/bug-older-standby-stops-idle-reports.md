# A standby on 0.3.0 makes `record` call a complete take incomplete

- **Found by:** An independent tester (a model).
- **Symptom:** A standby of the publisher's site is rolled back during a take of cues, and `record` exits with 1.
- **Cause:** The publisher stopped its idle reports if any gateway was older than 0.4.0, and `record` still expected them.
- **Fix:** Only the active gateway's release decides. The publisher sends no report to an older standby.
- **Remaining:** The reports stop if the older gateway becomes active, since it reserves no rate for them. `record` then
  cannot exclude a loss after the last cue, and reports a gap.
- **Test:** `TrackPublisherTest.AnOlderStandbyStopsNoIdleReport`.
