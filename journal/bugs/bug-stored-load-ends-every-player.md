# Bug: a stored `load` ended every restarted music player

- **Found by** an independent tester (a model).
- **How it showed.** A memory watchdog killed the player during `load --at` of a long piece, and then each of the next three players.
- **Cause.** The command stayed in the state file until it had applied, so each restart repeated it.
- **Fix.** The file counts the attempts, and the third is refused. The second is allowed, because a later `play` would
  otherwise start the wrong piece after an unrelated crash.
- **Test.** `MusicPlayerTest.ALoadIsRefusedOnceTwoPlayersHaveEndedDuringIt`.
