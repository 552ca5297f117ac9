# Two sites take over in lockstep, and stay blank

- **Found by:** An independent tester (a model).
- **Symptom:** Two sites, 90 or 180 ms apart, have two gateways each. After an outage of 2 s, only the paths between an
  active gateway and the other site's standby return. In some rounds both sites then take over about every 0.6 s, and
  no frame crosses for the 12 s that were observed. Without the outage, one takeover repairs the same cut.
  - With three gateways a site, the takeover for a path between standbys can start the same cycle.
  - Release 0.3.0 stays blank without a takeover.
- **Cause:** `ReachabilityMonitor::is_site_representative` makes the site with the higher id wait, but counts the
  wait from the last acknowledgement of the other site's active gateway. After the outage that wait has expired, so
  both standbys take over at once, and select the other failed path. Their paths have been silent as long, so the tie
  repeats until the two sites drift apart.
- **Fix:** The wait also starts when a gateway replaces an isolated sibling. After simultaneous takeovers, only the site
  with the lower id takes over again, so the repair takes up to three takeovers.
- **Failed attempt:** A wait at every start of service also affected spaces without a cut, and the regression schedule
  `refusal_of_a_leaving_stream_goes_stale` fell to a quality of 0.898.
- **Cost:** If a new active gateway there reaches only remote standbys, its replacement waits 440 ms and two round trips.
- **Test:** `CrossedPathTest`, `crossed_paths_cause_endless_takeovers`.
