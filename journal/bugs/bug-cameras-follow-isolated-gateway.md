# Cameras follow a gateway that reaches no other site

- **Found by:** An independent tester (a model), with random lasting cuts.
- **Symptom:** Other studios get none of a studio's frames while the fault lasts, with the cause `no_frames`, although
  their link to its other gateway works. The studio's own subscribers list no remote track, but still get the messages.
- **Trigger:** One gateway loses its sibling and the other sites, and keeps the studio's clients.
- **Cause:** That gateway takes over with a higher term. `GatewaySelector::select_active_gateway` prefers the higher
  term, and a camera sends to only one gateway. The other gateway renews its term only if another site reports a rival
  (`NeighborTable::watch_rivals`), and no site has heard this one. Only the clients hear both gateways.
- **Fix:** A gateway whose role is contested, and that has counted as isolated for 220 ms, announces term 0 to its
  clients. Clients of every release then prefer any other active gateway that they hear.
- **Rejected:** A renewal by the other gateway whenever it loses its sibling would make each crash of a standby a takeover.
- **Cost:** If both gateways are isolated, the clients follow the lower index instead of the higher term.
- **Test:** `PartialCutTest.ClientsPreferTheRivalThatReachesAnotherSite`,
  `cameras_follow_isolated_gateway`.
