# Bug: large keyframe locks out upper layer

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A camera's key frames are too large for the uplink for 3 s, and then small. It makes them only on
  request.
- **How it showed.** The test expected 135 of 150 frames of each of ['a/0']; got [0], with {'a/0': 'granted'}.
- **Cause,** by reading. `track_meter.cpp` forgets the size only at the next key frame, and `keyframe_router.cpp` and
  `stream_buffer.cpp` (append_keyframe_requests) request none for a refused layer. Nothing ages `burst_size`.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/large_keyframe_locks_out_upper_layer.py`, an expected failure.
