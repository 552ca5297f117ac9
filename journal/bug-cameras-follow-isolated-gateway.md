# Cameras follow a gateway that reaches no other site

- **Found by:** An independent tester (a model), with random lasting cuts.
- **Symptom:** Other studios get none of a studio's frames while the fault lasts, with the cause `no_frames`, although
  their link to its other gateway works. The studio's own subscribers list no remote track, but still get the messages.
- **Trigger:** One gateway loses its sibling and the other sites, and keeps the studio's clients.
- **Cause:** That gateway takes over with a higher term. `GatewaySelector::select_active_gateway` prefers the higher
  term, and a camera sends to only one gateway. The other gateway renews its term only if another site reports a rival
  (`NeighborTable::watch_rivals`), and no site has heard this one. Only the clients hear both gateways.
- **Open.** No fix was tried.
- **Test:** `cameras_follow_isolated_gateway`.
