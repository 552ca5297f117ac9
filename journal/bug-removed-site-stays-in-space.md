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
