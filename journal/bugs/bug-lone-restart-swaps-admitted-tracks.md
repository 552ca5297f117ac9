# The restart of a site's only gateway swaps the admitted tracks

- **Found by:** A developer (a model), while fixing [the same swap in a takeover](bug-takeover-swaps-admitted-tracks.md).
- **Symptom:** A site's downlink admits one of two tracks. After its only gateway restarts, the refused track is
  delivered, and the running one stays refused with `bandwidth`.
- **Cause:** The new process has no sibling to learn the admissions from, so it admitted the tracks by name, or in the
  order in which their routes arrived.
- **Failed attempt:** Replicating the admissions in a topic.
- **Fix:** The first request of a subscriber's session lists the tracks that its last gateway refused. For 10 s from the
  first such request that names a track, `DataDownlink` admits last the tracks that all of them list as refused. Later
  requests do not count, since they reflect the new process's own catalog.
- **Limits:** A refused track runs until the route of the running one arrives. By reading, the tracks can still swap if
  that takes over 10 s, if the subscribers restart too, if a subscriber is of 0.3.0, or if the site only relays them.
- **Tests:** `TrackAdmissionTest.ALoneGatewaysRestartKeepsTheTrackThatFillsTheDownlinkShare` and
  `lone_restart_swaps_admitted_tracks`.
