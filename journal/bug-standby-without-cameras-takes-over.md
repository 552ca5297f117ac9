# A standby that reaches only an outside viewer takes over, and blanks its studio

- **Found by:** An independent tester (a model).
- **Symptom:** A standby loses the clients inside its studio, but reaches an outside viewer. The path between the two
  sites' active gateways then fails. The standby takes over, and no viewer gets the studio's streams, not even inside it.
  Without the outside viewer, all get every frame. In release 0.3.0 the inside viewers do.
- **Cause,** from reading: `is_better_reachability` ranks another site and one viewer above all cameras and viewers. The
  standby hears a client, so it does not decline the takeover, and the other site's standby, which could repair the
  cut, has no reason to act afterwards.
- **Fix:** None yet.
- **Test:** `standby_without_cameras_takes_over`.
