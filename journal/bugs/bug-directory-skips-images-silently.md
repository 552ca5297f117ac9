# Bug: a directory whose images decode slowly loses them without a warning

- **Found by** an independent tester (a model).
- **How it showed.** 72 to 118 of 300 images of 3840 by 2160 pixels were published, with no warning.
- **Cause.** Only frames that waited for the encoder counted as dropped, not ticks that were missed while decoding.
- **Fix.** The images of missed ticks count, and the last count is logged at the exit.
- **Test.** `PlaybackCursorTest`.
