# A guest could force a takeover

- **Found by:** A reviewer (a model), by reading.
- **Symptom:** Four viewers with one guest credential connect only to a standby, which then replaces the healthy active
  gateway.
- **Cause:** `ReachabilityMonitor` counted connections, whoever held them.
- **Fix:** Guests do not count. Counting each guest once was rejected, since one would still break a tie. Beside a sibling
  on 0.3.0, which counts them, both do: otherwise that sibling would take over during every rolling upgrade with guests.
- **Cost:** A fault that cuts only guests off from the active gateway causes no takeover.
- **Test:** `ClientReachabilityTest.OnlyMembersThatConnectToTheStandbyAloneCauseATakeover`. It replaces a case
  with real processes, which passed too.
