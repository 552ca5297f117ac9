# A standby that reaches no other site raises no alert

- **Found by:** An independent tester (a model).
- **Symptom:** A standby's packets to and from all other sites were dropped. The only problems were notices of the kind
  `dial_failure`, which the alert rules omit, and the site's active gateway listed them under the other sites. When that
  gateway crashed, their viewers got no more frames.
- **Cause:** `check_addresses` in `site_diagnosis.cpp` makes a silent address a notice at the dialling site, although
  missing redundancy is a warning. `check_siblings` tests only that a sibling responds.
- **Fix:** Each site reports with which gateways of the others it has sessions. A running standby with which no linked
  site has one gives the warning `standby_isolated` at its own site. A silent address alone stays a notice, since a
  gateway behind a NAT can still dial out. There is no warning while a linked site runs 0.3.0.
- **Test:** `standby_without_internet_raises_no_alert` and
  `SpaceMonitor.NamesAStandbyThatReachesNoOtherSiteButNotOneBehindANat`.
