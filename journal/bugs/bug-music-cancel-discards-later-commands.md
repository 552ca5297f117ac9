# Bug: a timed `cancel` discards later commands

- **Found by** an independent tester (a model).
- **How it showed.** With `--delay-ms 800`, `cancel` and then `play` left the music paused.
- **Cause.** A timed `cancel` cleared the whole schedule.
- **Fix.** It discards only the commands that the player received before it.
- **Test.** `MusicPlayerTest.ATimedCancelDiscardsOnlyTheCommandsThatCameBeforeIt`.
