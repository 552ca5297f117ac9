# Bug: less than a packet of off-air sound leaves after `air on`

- **Found by** an independent tester (a model). One run of 0.3.0 did not show it.
- **Promise.** Nothing that is captured off the air leaves the studio.
- **Trigger.** The source of `audio send --live` pauses within a packet during the off period, and resumes after `air on`.
- **Expected and actual.** The other site should hear silence. With `--packet-ms 60` it heard over 40 ms of the hidden tone,
  in 3 of 3 runs. Without the pause it heard none.
- **Cause.** The incomplete packet stays in the buffer. `estimate_buffer_time` in `send_audio.cpp` dates the whole buffer
  backward from the newest read, so those samples count as captured after the pause.
- **Fix.** When a read moves the buffer's time by over 100 ms, the incomplete packet is padded with silence and sent with
  its earlier time. The encoder is then reset, since its lookahead also holds hidden samples; that drops up to 6.5 ms.
- **Test.** The case `audio_remainder_leaks_after_air_on`.
