# An outage at a site that only watches failed the take

- **Found by:** An independent tester (a model).
- **Symptom:** The line of a site without a camera, track or recorder failed for 15 s. `stop`, `merge` and every later
  `status` exited with 1.
- **Cause:** Every unreachable site was expected to have a part, and was never removed from that list.
- **Fix:** An unreachable site is expected only while it is unreachable, and not if the recorder has seen it, and never
  with a source.
- **Test:** `SiteRosterTest.AnUnreachableSiteNeedsARecorderUnlessItIsKnownToOnlyWatch`.
