# Bug: source labels every codec h264

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A camera publishes VP9 with the manual's settings, and a viewer runs `viewcastsrc ! decodebin`. The
  control has H.264.
- **How it showed.** The test expected pictures or an error; got 0 pictures, 0 errors.
- **Cause,** by reading. `source_element.cpp` sets no caps from the payload, so the first of kSupportedCaps
  (`element_support.h`) is fixated.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/source_labels_every_codec_h264.py`, an expected failure.
