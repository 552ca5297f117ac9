# Bug: `music load NUMBER` loads another piece than the one that `status` lists

- **Found by** an independent tester (a model).
- **How it showed.** With the files `1.wav` to `10.wav`, `status` listed `10.wav` as number 2, and `load 2` loaded
  `2.wav`.
- **Cause.** The pieces are sorted by bytes, and `find_piece` prefers a name without its extension to a number.
- **Open.**
- **Test.** `music_load_number_selects_other_piece`.
