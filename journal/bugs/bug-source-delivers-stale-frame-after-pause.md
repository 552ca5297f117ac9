# Bug: source delivers stale frame after pause

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** An application sets a viewcastsrc pipeline to PAUSED for 2 s, and to PLAYING again.
- **How it showed.** The test expected no frame older than the deadline; got 3 of 98; (age ms, age by PTS ms) = [(1980,
  0), (1947, 0), (1981, 0)].
- **Cause.** `source_element.cpp` still polls a frame in PAUSED; evidently GstBaseSrc holds it until PLAYING
  and stamps it then.
- **Fix.** The element polls only while it is playing.
- **Test.** `tests/known_issues/cases/source_delivers_stale_frame_after_pause.py`.
