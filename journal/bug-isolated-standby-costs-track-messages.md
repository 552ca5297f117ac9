# A standby that returns from isolation takes the site over

- **Found by:** An independent tester (a model), once. A developer (a model) reproduced it.
- **Symptom:** A standby was cut off from everything for 1 to 14 s. At three of four returns, a remote subscriber lost
  9 to 15 messages of a track with 50 a second, and viewers had gaps of about 0.3 s. The active gateway had no fault.
- **Cause:** The isolated standby becomes active with a higher term. At its first packet, the healthy gateway steps down
  (`Election::is_outranked`), although the other has closed its links and has no routes or subscriptions yet.
- **Open; not tried.** An active gateway could renew its claim instead, if the rival's `SiblingState::reachability` is
  worse than its own. Clients and other sites must then not follow the rival's term before that renewal arrives.
- **Test:** `isolated_standby_costs_track_messages`.
