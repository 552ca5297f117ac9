# The tally light and the list of watchers deny the audience

- **Found by** two independent testers (models), through `viewcast status` and the dashboard.
- **Symptom:** while spectators watched, `watchers` was empty. At a studio that feeds the edges, `is_sent` was false, and the
  uplink read 0.0 Mbps.
- **Cause:** a gateway's status described its tree children and viewers as receivers, but of its edges only the load.
- **Fix:** the status lists what each directly fed edge is sent (`edge_receivers`). The watchers, the tally light and the
  uplink's use all read that list. An edge is one outside watcher, because the gateway does not know which spectator takes what.
- **Cost:** one appended field in the gateways' status reports.
- **Test:** `AudienceWatchers`.
