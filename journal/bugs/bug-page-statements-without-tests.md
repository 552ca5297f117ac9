# Bugs of the pages that have no test yet

- **Found by** an independent tester (a model) in Chromium, on 0.3.0.
- **How they showed,** with the causes by reading:
  - The 49th guest is told to check her token, and an expired guest reads "Reconnecting" while her link's gateway is
    down (`connection.ts`).
  - A stage below y = 0 gets an upside-down copy of its dancer, because `point_clouds.ts` mirrors about y = 0.
  - Details says "verified" while no gateway answers (`view_state.ts`), and the example keeps printing its last frame's
    age.
  - A wall display refers to the Details panel, which it lacks (`notices.ts`).
  - After an uplink fell from 20 to 2 Mbps, an event said "the uplink is full, with 3.0 of 19.9 Mbps in use"
    (`problem_tracker.cpp`). Two runs with an emulated line did not reproduce this.
- **Fix.** The session limit, the reflection and "verified" are fixed, with tests in
  `web/tests/scripted_viewer_test.ts`. The wall display's text names the address instead. The example prints "No frames"
  after 2 s without an instant (`example_shows_stale_age`). While the link's gateway does not answer, the page reads the
  expiry from the token's certificate (`expired_guest_reads_reconnecting`). The event is open.
