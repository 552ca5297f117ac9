# Bug: removed site stays in space

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A studio leaves: it is revoked and removed from the space file, the bundles are installed, and the
  gateways restart in turn.
- **How it showed.** The test expected no critical problem, ranking ['lon/0']; got ["site_down sao: Check the site's
  power and Internet connection, then `systemctl status viewcast-gateway` there."], ranking ['sao/0'].
- **Cause.** Only the site itself sets `has_left` (`site_directory.cpp`), which a revoked site cannot
  announce. Records never expire, and restarted gateways pull them again.
- **Fix.** Each gateway remembers the credentials of the remote gateways with which it has had sessions. When all of a
  site's are revoked, it announces that site's departure. This also removes a site that runs 0.3.0.
- **Test.** `MembershipTest.ACrashedSiteLeavesTheSpaceWhenItIsRevoked`, `SiteWithOneRevokedGatewayStaysInTheSpace`, and
  `tests/known_issues/cases/removed_site_stays_in_space.py`.
- **Second fix.** Gateways that restarted in turn before the revocation kept the record and lost the credentials. A
  gateway now sends those to each sibling that connects, in a new message. Tests: `site_revoked_after_restart_stays.py`
  and `RevocationAfterRestartTest.SiblingsThatRestartInTurnRemoveTheSite`.
- **Third fix.** A gateway without a running sibling lost them too. It now stores them in `SITE-gateway-INDEX.peers`, and
  uses that file from 10 s after its start, so that the session of a renewed site comes first. Tests:
  `site_revoked_after_lone_restarts_stays.py` and `PeerCredentialFileTest`.
- **Still open.** If every gateway that knew the site restarts without that file and without a running sibling of 0.4.0, the
  record stays until all gateways stop at once: `RevocationAfterRestartTest.ExpectedFailure*`, whose gateways have no
  disk. [An earlier patch](bug-removed-site-stays-in-space.patch)
  covers that by a serial in each site record, but not for records of
  0.3.0, and runs with real TLS no longer replay. Its 8 bytes also shift simulated timing, which exposes four other
  bugs: schedule 346 (`liveness.quality`; a clock error rises from 11.4 to 13.8 ms),
  `KeyFramesOfOneAndAHalfPeriodsDoNotOverlapOnTheUplink` (fixed in the patch), `OppositeChangesOfOneLinkAreNoPause` and
  `RestartedGatewaysInheritTheOffsetFromTheirSiblings`. A marker for the site in the revocation list would need no
  memory; it is not built.
