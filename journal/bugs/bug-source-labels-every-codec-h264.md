# Bug: source labels every codec h264

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A camera publishes VP9 with the manual's settings, and a viewer runs `viewcastsrc ! decodebin`. The
  control has H.264.
- **How it showed.** The test expected pictures or an error; got 0 pictures, 0 errors.
- **Cause,** by reading. `source_element.cpp` sets no caps from the payload, so the first of kSupportedCaps
  (`element_support.h`) is fixated.
- **Fix.** The first bytes of each key frame set the caps. A codec that the next element does not accept is an error.
- **Test.** `test_the_source_states_the_codec_of_each_camera_in_turn` and `test_a_parser_of_another_codec_is_an_error`
  in `tests/gstreamer/test_plugin.py`.
