# Bug: a restarted OSC bridge judged its stored cues by the machine's clock

- **Found by** an independent tester (a model).
- **How it showed.** On a machine that was 30 s ahead, a cue that was due in 5 s was dropped as "due while the bridge was down".
- **Cause.** The bridge restored its cues before its client had connected, so the wall clock stood in for the clock of the space.
- **Fix.** The bridge, like the player, first waits for that clock: up to 3 s for a gateway, and then 250 ms. Cues that
  become due meanwhile leave after the wait. Without a time reference by then, the machine's clock still stands in.
- **Test.** `tests/regressions/tracks/restarted_bridge_ignores_space_clock.py`.
