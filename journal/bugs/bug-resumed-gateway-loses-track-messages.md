# Bug: resumed gateway loses track messages

- **Found by** an independent tester (a model). 0.3.0 has it too.
- **Trigger.** The active gateway of a track's site is paused for 9 s, and resumes. Its sibling is active and healthy.
- **How it showed.** In about half of the resumptions, a subscriber at another site lost 3 or 4 messages of 25 ms, 0.2 s
  after the resumption. Each time, the resumed gateway had replaced its sibling with a higher term. Pauses of 0.5 and
  2 s, and pauses of a standby, lost nothing.
- **Cause.** The resumed gateway's sessions expire before its election runs, so `Election::restart_after_stall` found no
  successor and left it active. `record_lost_rival` then raised its term, before it had the other site's subscriptions.
- **Fix.** It also steps down if a sibling was a candidate at its last poll before the stall.
- **Cost.** If that sibling has died meanwhile, the gateway serves 0.5 s later, as after a shorter pause.
- **Test.** `ElectionTest.ActiveGatewayStepsDownAfterAStallThatOutlastsItsSiblingsSession`. It replaces the case with real
  processes, which then lost no message in 3 resumptions. Pauses of 9 s in the simulator did not show the bug.
