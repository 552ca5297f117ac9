# A standby that reaches only an outside viewer takes over, and blanks its studio

- **Found by:** An independent tester (a model).
- **Symptom:** A standby loses the clients inside its studio, but reaches an outside viewer. The path between the two
  sites' active gateways then fails. The standby takes over, and no viewer gets the studio's streams, not even inside it.
  Without the outside viewer, all get every frame. In release 0.3.0 the inside viewers do.
- **Cause:** `is_better_reachability` ranks another site and one viewer above all cameras and viewers. The
  standby hears a client, so it does not decline the takeover, and the other site's standby, which could repair the
  cut, has no reason to act afterwards.
- **Fix:** A standby declines if for 2 s it hears no camera, or no viewer, while the active gateway reaches one. It then
  takes over only after the other site has had time to. The ranking is unchanged, so a sibling on 0.3.0 agrees with it.
- **Failed attempt:** Declining at once also changed runs without a cut, and seed 11 of
  `StarvationTest.StallsCostQualityAndNoPromise` fell to 0.08. The mean of 60 seeds stayed at 0.25, and two other seeds
  are below the test's 0.1 without any fix.
- **Cost:** If the other site cannot repair the cut, such a standby takes over 440 ms and two round trips later.
  [A later fix](bug-standby-without-viewers-takes-over-late.md) limits that to cuts in which a remote standby replies.
- **Remaining,** from reading: It still takes over if the other site needs seconds, because it reaches a third site.
  It also does if the two faults are less than about 3 s apart (`MissingClientKindTest.ExpectedFailure*`).
- **Test:** `MissingClientKindTest`, `standby_without_cameras_takes_over`.
