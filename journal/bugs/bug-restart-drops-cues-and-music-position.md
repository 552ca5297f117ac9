# Bug: a restarted OSC bridge drops its timed cues, and a restarted player its position

- **Found by** the project's own list of known issues.
- **How it showed.** After a crash, a cue for a later time never left the bridge, and the music was paused at the start.
- **Cause.** Both kept that state only in memory.
- **Fix.** Each stores it beside its credential, which is its only per-space path, on another thread and at most five
  times a second. The player continues as after a stall. The bridge reports the cues that were due while it was down,
  and does not send them: they may have left before the crash, and a write before each cue would delay it.
- **Test.** `test_a_bridge_keeps_its_timed_cues_across_a_crash`, `test_a_player_keeps_its_position_across_a_crash` and
  `MusicPlayerTest.ARestoredPlayerContinuesWhereTheMusicWouldBe`.
