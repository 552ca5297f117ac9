# Bug: sink fails on scene change

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** `x264enc` (settings of docs/encoders.md) `! h264parse config-interval=-1 ! viewcastsink` sees two scene
  changes within 0.33 s.
- **How it showed.** The test expected about 150 frames, pipeline running; got 65 frames, pipeline exited with 1.
- **Cause.** The sink gets a picture that is no IDR picture without DELTA_UNIT: evidently x264's I picture
  within its minimum key interval, as flagged by `h264parse`. `publisher_session.cpp` and `stream_checks.cpp` make that
  fatal.
- **Fix.** A flagged picture without an IDR slice is a dependent frame. Only one with a recovery point is an error.
- **Test.** `tests/known_issues/cases/sink_fails_on_scene_change.py`.
