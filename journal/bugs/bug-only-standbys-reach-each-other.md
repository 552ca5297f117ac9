# Two sites stay blank if only their standbys reach each other

- **Found by:** A lead from reading, which a developer (a model) reproduced with gateways on a simulated network.
- **Symptom:** Two sites have two gateways each, and three of the four paths fail. Neither site takes over.
- **Cause:** A standby took over only if it reached the other site's active gateway.
- **Fix:** If its active sibling reaches no site, a standby that is no worse in clients takes over once only remote
  standbys have replied for 4 s. It does so once until it has reached a site again.
- **Cost:** Up to one useless takeover per gateway, if the remote standby cannot take over.
- **Remaining:** With 180 ms between the sites, six outages of all paths cause two needless takeovers, with or without the fix
  (`TotalOutageTest.ExpectedFailure*`).
- **Test:** `StandbyPathTest`.
