# Bug: removed site stays in space

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A studio leaves: it is revoked and removed from the space file, the bundles are installed, and the
  gateways restart in turn.
- **How it showed.** The test expected no critical problem, ranking ['lon/0']; got ["site_down sao: Check the site's
  power and Internet connection, then `systemctl status viewcast-gateway` there."], ranking ['sao/0'].
- **Cause,** by reading. Only the site itself sets `has_left` (`site_directory.cpp`), which a revoked site cannot
  announce. Records never expire, and restarted gateways pull them again.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/removed_site_stays_in_space.py`, an expected failure.
- **Attempt.** [This patch](bug-removed-site-stays-in-space.patch) passes this case and `dead_site_stays_in_layout`. Its
  larger site record shifts simulated timing, and schedule 346 then fails `liveness.quality`, so it is not applied. There,
  two rigs are 20.7 ms apart, and their clock error rises from 11.4 to 13.8 ms at 2.6 s and decays over 10 s. The
  gateways' sessions and votes do not cause that; the session of the camera that was replaced at 1.2 s is the next suspect.
