# A starting gateway stopped waiting too early

Found by an independent tester (a model), also as `revoked_viewer_served_after_first_uninformed_site`,
`outside_viewer_served_after_first_uninformed_site` and `site_without_peers_skips_revocation_wait`.

**Cause.** The waits ended at the first answer, ignored siblings, and guarded only clients.

**Fix.** One `StartBarrier` for revocations and the air state. Without a running sibling, a start now takes the full 1.8
s, and 5 s for outside viewers, if a known site or sibling is unreachable. An isolated gateway cannot tell that it
missed something, so after those timeouts its disk still decides.

**Tests.** `StartBarrierTest.LastsUntilItsTimeouts*`, `ASiteWithoutPeersWaitsForItsSibling`.
