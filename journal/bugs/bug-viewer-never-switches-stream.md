# Bug: viewer never switches stream

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** `viewcast viewer` ranks two cameras that make key frames on request (docs/encoders.md), and the first one
  stops.
- **How it showed.** The test expected at least 150 of the 225 frames of a/1 in the next 15 s; got 0 of a/1 and 0 of
  a/0.
- **Cause.** `stream_selector.h` waits for a key frame. The library holds a/1's chain, so it requests none,
  and the viewer API has no call for it. journal/real-encoders.md fixed the same fault only between the layers of one
  stream.
- **Fix.** The new call `viewcast_viewer_request_keyframe` lets the output ask for the key frame of the stream that it
  cannot take yet.
- **Test.** `tests/known_issues/cases/viewer_never_switches_stream.py`.
