# Bug: the player ignores `pause` while a piece loads

- **Found by** an independent tester (a model).
- **How it showed.** The music played on for 9 s after a confirmed `pause --at`.
- **Cause.** Every due command waited behind the load.
- **Fix.** `pause` and `cancel` apply at once. They also keep their turn, so that `load`, `play`, `pause` ends paused.
- **Test.** `MusicPlayerTest.PauseAndCancelDoNotWaitForALoad`.
