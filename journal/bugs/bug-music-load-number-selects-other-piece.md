# Bug: `music load NUMBER` loads another piece than the one that `status` lists

- **Found by** an independent tester (a model).
- **How it showed.** With the files `1.wav` to `10.wav`, `status` listed `10.wav` as number 2, and `load 2` loaded
  `2.wav`.
- **Cause.** The pieces were sorted by bytes, and `find_piece` preferred a name without its extension to a number.
- **Fix.** Names that are numbers sort by their value. A selector that is one piece's number and another's name is
  refused. Other names keep their order, because cue lists may hold their numbers.
- **Test.** `MusicPlayerTest.ANumberNeverSelectsAnotherPieceThanTheListedOne`.
