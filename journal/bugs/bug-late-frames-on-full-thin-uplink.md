# Late frames on a full thin uplink without a time source

**Found by** a developer (a model), in the simulator. Routes are 20 ms longer from site a than to it, a's uplink of 0.6 Mbps is full, and
a camera trails by most of the deadline. After another site's only gateway had restarted, frames were up to 2.9 ms late in 5 of 1,000 runs.

**Cause.** The asymmetry uses 10 ms of the margin of 10.5 ms. The new session's first packets all waited about 9 ms in the uplink. They
agreed with each other, so the session stated 1 ms for an offset that was 4.3 ms wrong. A round trip counted as inflated only from 22 ms on.

**Fix.** Until it is established, a session's error covers half of its round trip's excess over that of earlier sessions. 2 of those 1,000
runs remain, 0.15 ms late at most.

**Cost.** Up to 11 ms of error for a session's first 5 s, if no sibling's session is there to inherit from.

**Open.** A site that connects for the first time knows no earlier round trip. 6 of 600 such runs had frames up to 2.1 ms late. Its
packets equal those of a route whose asymmetry is larger by the backlog. The window was not broken in 400 runs with free-running rigs,
and 200 runs of 2 to 16 sites and two of 64 sites had no late frame without a restart.

**Failed attempt.** Giving every first session an error of at least 5 ms for 5 s left 4 of the 6 runs, since one packet takes 16 ms on
that uplink. It also failed 14 tests, most of them of failovers without a lost frame.

**Tests.** `ClockSessionTest.NewSessionCoversABacklogThatEarlierSessionsDidNotHave`. `late_frames_on_full_thin_uplink` in
`tests/known_issues` shows the open part.
