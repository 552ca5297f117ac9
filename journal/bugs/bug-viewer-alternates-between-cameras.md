# Bug: viewer alternates between cameras

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** `viewcast viewer --stream a/0 a/1` without any fault, where ffmpeg feeds a/0 at 15 fps and a/1 at 30 fps
  (-g 7 each).
- **How it showed.** The test expected about 220 pictures of a/0 in 15 s, with at most 6 switches; got 85 of a/0 and 312
  of a/1, with 64 switches.
- **Cause.** `stream_selector.h` takes a/1's key frame in an instant where a/0 is only `between_captures`,
  which drops a/0's chain.
- **Fix.** The output takes no lower rank while its stream is only between captures.
- **Test.** `tests/known_issues/cases/viewer_alternates_between_cameras.py`.
