# Bug: resumed gateway loses track messages

- **Found by** an independent tester (a model). 0.3.0 has it too.
- **Trigger.** The active gateway of a track's site is paused for 9 s, and resumes. Its sibling is active and healthy.
- **How it showed.** In about half of the resumptions, a subscriber at another site lost 3 or 4 messages of 25 ms, 0.2 s
  after the resumption. Each time, the resumed gateway had replaced its sibling with a higher term. Pauses of 0.5 and
  2 s, and pauses of a standby, lost nothing.
- **Likely cause,** by reading and unconfirmed. The resumed gateway's sessions have expired, so
  `Election::restart_after_stall` finds no successor and leaves it active. `record_lost_rival` then raises its term,
  before it has the other site's subscriptions.
- **Not fixed.** The case is `resumed_gateway_loses_track_messages`.
