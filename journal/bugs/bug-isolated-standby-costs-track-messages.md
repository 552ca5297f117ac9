# A standby that returns from isolation takes the site over

- **Found by:** An independent tester (a model), once. A developer (a model) reproduced it.
- **Symptom:** A standby was cut off from everything for 1 to 14 s. At three of four returns, a remote subscriber lost
  9 to 15 messages of a track with 50 a second, and viewers had gaps of about 0.3 s. The active gateway had no fault.
- **Cause:** The isolated standby becomes active with a higher term. At its first packet, the healthy gateway steps down
  (`Election::is_outranked`), although the other has closed its links and has no routes or subscriptions yet.
- **Fix:** An active gateway that reaches other sites renews its claim against a rival that reaches none and has the
  worse reachability. Four runs with real processes then lost nothing in 12 returns.
- **Test:** `IsolatedStandbyTest.ItsReturnCostsNoTrackMessage`, which lost 10 and 14 messages before.

## If the standby reaches another site first

- **Symptom:** In the simulator, a sibling path that returned 0.1 or 0.3 s after the others cost 2 to 10 messages. In a
  space of one site the standby took over, and nothing was lost.
- **Cause:** The rival no longer looks isolated, and still lacks publishers and subscriptions.
- **Failed attempt:** Renewing also against a rival without clients fixed one of five lossy cases.
- **Fix:** A contested gateway remembers that it has reached no peer (`SiblingState::was_isolated`). Its sibling renews
  its claim unless that rival is now the better one.
- **Tests:** The other two cases of `IsolatedStandbyTest`.
- **Remaining:** A healthy gateway still steps down if either of the two runs 0.3.0.
