# Bug: audio exclude ignores patterns

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** `audio receive --track '*/*' --exclude 'a/*'`. The control excludes a/music.
- **How it showed.** The test expected silence or exit code 2; got a peak of 8088, and exit code 0.
- **Cause,** by reading. `receive_audio.cpp` compares unvalidated literal names.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/audio_exclude_ignores_patterns.py`, an expected failure.
