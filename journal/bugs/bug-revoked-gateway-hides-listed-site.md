# Bug: revoked gateway hides listed site

- **Found by** an independent tester (a model). It is a regression of 2f7474d; 0.3.0 keeps the alarm.
- **Trigger.** A studio's only gateway dies, and its credential is revoked before a replacement runs. The neighbour's
  hand-written file still lists the studio in `[[peers]]`, by address and without a name.
- **How it showed.** The critical `site_down` ends, and only the notice `dial_failure` remains. With bundles, whose
  peers have names, the alarm stays but becomes `site_stopped`, although nobody stopped a gateway.
- **Likely cause.** `add_absent_sites` in `gateway_parts.cpp` takes a revoked site as removed unless a peer has its name.
  It does not compare the peers' addresses with those of the site's record.
- **Fix.** A peer without a name lists the site if it has one of the site's announced addresses. The alarm is then
  `site_stopped`, whose text now also names a revocation, and which ends after an hour.
- **Test.** `tests/known_issues/cases/revoked_gateway_hides_listed_site.py`.
