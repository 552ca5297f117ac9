# Bug: slower camera called unreachable

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Two healthy inter-coded cameras of one site run freely at 30 and 25 fps, and a viewer gets every frame of
  both.
- **How it showed.** The test expected at most 3 refusals as unreachable in 20 s; got 93, with 500 of 500 frames
  delivered.
- **Cause,** by reading. `playout_settings.h` counts a camera as slower only from a ratio of 1.5, so `stream_buffer.cpp`
  denies `between_captures`.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/slower_camera_called_unreachable.py`, an expected failure.
