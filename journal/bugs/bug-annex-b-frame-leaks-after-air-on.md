# Bug: the last picture of an off period leaves after `air on`

- **Found by** an independent tester (a model). 0.3.0 has it too.
- **Promise.** Nothing that is captured off the air leaves the studio, and a frame past its deadline is never shown.
- **Trigger.** An encoder without lookahead writes Annex B, the default format, to `camera --live`. It pauses during
  the off period, and resumes after `air on`.
- **Expected and actual.** The other site should get no hidden picture. In 3 of 3 runs it got the last one, which had been
  written 2 s before its stated capture time. With `--format framed` it got none.
- **Cause.** The splitter completes an Annex B frame at the start of the next. `InputReader::add_source` in
  `input_reader.cpp` dates the frame then, instead of at the arrival of its own bytes.
- **Fix.** The camera's [declared lookahead](bug-encoder-lookahead-leaks-after-air-on.md) spans the last 16 arrivals, and
  so the pause. The gateway withholds the frame.
  The frame's late capture time was [a bug of its own](bug-annex-b-frame-before-pause-is-dated-late.md).
- **Test.** The case `annex_b_frame_leaks_after_air_on`.
