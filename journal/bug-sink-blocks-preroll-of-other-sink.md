# `viewcastsink` keeps a pipeline from starting if another sink shares its encoder

- **Found by:** An independent tester (a model).
- **Symptom:** A source that is not live feeds `x264enc ! tee`, with `viewcastsink` on one branch and `filesink` on the
  other. The pipeline never plays, and posts no message. A live source, a `tee` before the encoder, or `async=false` on
  the other sink avoids it.
- **Likely cause:** The probe on the encoder's input waits in `PublisherSession::wait_for_picture` until the element
  plays. The pipeline plays only once the other sink has a buffer from that encoder.
- **Fix:** None yet.
- **Test:** The expected failure `sink_blocks_preroll_of_other_sink`.
