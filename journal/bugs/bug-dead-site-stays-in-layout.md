# Bug: dead site stays in layout

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A studio's gateway loses power as site "old" and returns renamed to "new". The operator revokes "old".
- **How it showed.** The test expected the ranking new/0 and new/1 within 60 s; got ['new/0', 'old/0'] with {'old/0':
  'unreachable/site_down', 'new/0': 'granted'}.
- **Cause.** SiteDirectory has no expiry or removal (`site_directory.cpp`); only the site itself can set
  has_left; `membership.cpp` ignores revocation. Only stopping every gateway of the space at once clears the record.
- **Fix.** That of [a removed site](bug-removed-site-stays-in-space.md).
- **Test.** `tests/known_issues/cases/dead_site_stays_in_layout.py`.
