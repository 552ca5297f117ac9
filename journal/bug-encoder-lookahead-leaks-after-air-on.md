# Hidden pictures leave an encoder with lookahead after `air on`

- **Found by:** A developer (a model).
- **Symptom:** With an encoder that holds 10 pictures back, another site got the last 10 pictures of an `air off`.
- **Cause:** `camera --live` dates a frame without a stated time by its arrival, so the gateway takes these frames for
  captures after the `air on`.
- **Open.** A constant delay cannot be measured: the pipe carries the same bytes at the same times as with an encoder
  without lookahead whose pictures are later. Withholding frames for a fixed time after `air on` would cover only the
  encoders below that time, and blank every other camera as long. Capture times in `framed` headers avoid it.
- **Test:** `encoder_lookahead_leaks_after_air_on`.
