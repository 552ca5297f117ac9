# Bug: source stays on preview

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** `viewcastsrc streams=a/0,a/1` watches two cameras with the two-layer pipeline of docs/encoders.md, and
  the first one stops.
- **How it showed.** The test expected at least 150 of the 225 main pictures of a/1 in the next 15 s; got 0 main
  pictures and 227 previews.
- **Cause.** `stream_selector.h` waits for a key frame. The library holds a/1's chain, so it requests none,
  and the viewer API has no call for it. journal/real-encoders.md fixed the same fault only between the layers of one
  stream.
- **Fix.** The element asks for the key frames of the layers above its output, with `viewcast_viewer_request_keyframe`.
- **Test.** `tests/known_issues/cases/source_stays_on_preview.py`.
