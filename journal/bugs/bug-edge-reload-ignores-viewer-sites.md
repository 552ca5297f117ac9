# An edge's reload ignored `viewer_sites`

Found by an independent tester (a model). After "reloaded", the edge refused the viewers of an added edge site and served
those of a removed one.

**Cause.** The key was read only at the start, and `check_reload` did not compare it.

**Fix.** The start and a reload both call `Edge::set_viewer_sites`, which also disconnects the viewers of a removed site.

**Test.** `EdgeAccessTest.NewViewerSitesApplyToNewAndConnectedViewers`.
