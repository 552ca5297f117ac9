# `viewcastsink` keeps a pipeline from starting if another sink shares its encoder

- **Found by:** An independent tester (a model).
- **Symptom:** A source that is not live feeds `x264enc ! tee`, with `viewcastsink` on one branch and `filesink` on the
  other. The pipeline never plays, and posts no message. A live source, a `tee` before the encoder, or `async=false` on
  the other sink avoids it.
- **Cause:** The probe on the encoder's input waited in `PublisherSession::wait_for_picture` until the element plays.
  The pipeline plays only once the other sink has a buffer from that encoder. The same held after each pause.
- **Fix:** While the element is paused, the probe lets the pictures of an encoder with another branch pass. They wait
  at the sink's pad, where they are dated or dropped by the same rules.
- **Cost:** The pictures that such an encoder got in the pause, at most what the queues hold, were encoded without
  advice and key-frame requests. Frames resume at the next key frame if one of them is dropped.
- **Test:** `sink_blocks_preroll_of_other_sink`, and two tests of a shared encoder in `tests/gstreamer/test_plugin.py`.
