# An outage moves the cameras away from a studio's viewers

Found by an independent tester (a model), while reading the fix for `cameras_follow_isolated_gateway`, which caused it.

**Symptom.** A site's gateways had lost each other, and only gateway 1 reached the viewer. When the link to the other
site failed too, the viewer got 0 of 150 frames of its own studio, in 3 of 3 runs. Before that fix it got all 150.

**Cause.** `Lifecycle::send_role` announces term 0 for an isolated rival. With both gateways isolated, the cameras
follow the lower index, and no longer the gateway that had won the higher term by reaching more clients.

**Fix.** An isolated rival appends its real term, by which the clients order such rivals. Cameras of 0.3.0 ignore it, and
still follow the lower index. That stays open: any term above 0 could tie with or outrank a sibling that is not isolated.
The [mirrored case](bug-isolated-rival-without-viewers-takes-cameras.md) needed another fix.

**Test.** `tests/known_issues/cases/outage_moves_cameras_from_viewers.py`. For 0.3.0,
`IsolatedRivalsTest.ExpectedFailure*`.
