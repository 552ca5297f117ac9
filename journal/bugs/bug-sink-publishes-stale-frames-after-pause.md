# Bug: sink publishes stale frames after pause

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** An application sets a live viewcastsink pipeline to PAUSED for 3 s, and to PLAYING again. A 40 ms
  processing stage precedes the encoder.
- **How it showed.** The test expected no frame older than the deadline; got 3 of 130; (true age ms, stated age ms,
  is_deadline_verified) = [(3029, 29, True), (3011, 11, True), (3025, 25, True)].
- **Cause.** `publisher_session.cpp` takes the age from the running time, which stands still in PAUSED.
  set_playing does not record the running time of the resumption, before which pictures are stale.
- **Fix.** A picture whose running time precedes the resumption is skipped.
- **Test.** `tests/known_issues/cases/sink_publishes_stale_frames_after_pause.py`.
