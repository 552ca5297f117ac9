# A standby that returns from isolation takes the site over

- **Found by:** An independent tester (a model), once. A developer (a model) reproduced it.
- **Symptom:** A standby was cut off from everything for 1 to 14 s. At three of four returns, a remote subscriber lost
  9 to 15 messages of a track with 50 a second, and viewers had gaps of about 0.3 s. The active gateway had no fault.
- **Cause:** The isolated standby becomes active with a higher term. At its first packet, the healthy gateway steps down
  (`Election::is_outranked`), although the other has closed its links and has no routes or subscriptions yet.
- **Fix:** An active gateway that reaches other sites renews its claim against a rival that reaches none and has the
  worse reachability. Four runs with real processes then lost nothing in 12 returns.
- **Test:** `IsolatedStandbyTest.ItsReturnCostsNoTrackMessage`, which lost 10 and 14 messages before.
- **Remaining:** A healthy gateway of 0.3.0 still steps down. So does one whose rival reaches another site before it
  reaches its sibling, or whose space has no other site.
