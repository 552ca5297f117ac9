# A standby without viewers replaces an isolated gateway late

- **Found by:** An independent tester (a model).
- **Symptom:** The standby of the site with the lower id reaches the cameras, but not the site's only viewer. The active
  gateway loses both gateways of the other site, 150 ms away. The viewer there is blank for 1.9 s (3 of 3 runs). It was
  0.5 s in release 0.3.0, and before [the fix for a standby without cameras](bug-standby-without-cameras-takes-over.md).
- **Cause:** `ReachabilityMonitor::get_takeover_delay` waits for the other site's takeover, which cannot repair this cut.
- **Fix:** The standby no longer waits. It sends `SiblingState::declines_takeover`, and the active gateway waits as that
  of a site with a higher id does: only while a remote standby replies to it.
- **Rejected:** Waiting only for missing cameras took 0.5 to 0.6 s. Such a standby leaves its own viewers without frames
  even if the other site could have repaired a cut.
- **Cost:** One more byte in `SiblingState`. An active gateway on 0.3.0 ignores it, and does not wait.
- **Test:** `MissingClientKindTest.StandbyTakesOverIfTheOtherSiteCannotRepairTheCut`,
  `standby_without_viewers_takes_over_late`.
