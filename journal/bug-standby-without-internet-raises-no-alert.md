# A standby that reaches no other site raises no alert

- **Found by:** An independent tester (a model).
- **Symptom:** A standby's packets to and from all other sites were dropped. The only problems were notices of the kind
  `dial_failure`, which the alert rules omit, and the site's active gateway listed them under the other sites. When that
  gateway crashed, their viewers got no more frames.
- **Cause:** `check_addresses` in `site_diagnosis.cpp` makes a silent address a notice at the dialling site, although
  missing redundancy is a warning. `check_siblings` tests only that a sibling responds.
- **Fix:** None yet, and not attempted.
- **Test:** The expected failure `standby_without_internet_raises_no_alert`.
