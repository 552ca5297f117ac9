# Bug: still scene locks out upper layer

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A viewer looks away from a still scene, which starts to move, and looks back. The camera makes key frames
  only on request, always of 264 kB.
- **How it showed.** The test expected 135 of 150 frames of each of ['a/0']; got [0], with {'a/0': 'granted'}.
- **Cause,** by reading. `track_meter.cpp` predicts a key frame as the current delta size times the key/delta ratio of
  past key frames (40 x 120 kB = 4.8 MB). The planner refuses that, and `keyframe_router.cpp` requests no key frame for
  a site that awaits admission, so the ratio is never measured again.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/still_scene_locks_out_upper_layer.py`, an expected failure.
