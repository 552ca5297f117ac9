# A blank audience raised no problem, and costs omitted spectators

- **Found by** an independent tester (a model), on the dashboard.
- **Symptom:** "No faults" while a link of 0.6 Mbps to the edges left every spectator without frames.
- **Cause:** the diagnosis read only the refusals of the gateways' own viewers.
- **Fix:** each parent adds to its child's `EdgeLoad` the requested streams, their statuses and their shares of the demand. The diagnosis
  treats them as one more viewer, which counts for all spectators below. An edge adds only the streams that it refuses itself, so
  that its messages are unchanged without a fault.
- **Cost:** an origin's status grows by up to 64 streams for each edge that it feeds. The cost is a mean, because edges sum their viewers' weights.
- **Test:** `MonitoredShow.ABlankAudienceIsOneProblemAtItsCause`.
