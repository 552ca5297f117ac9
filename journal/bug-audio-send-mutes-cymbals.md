# `audio send` muted cymbals

- **Found by:** An independent tester (a model).
- **Symptom:** 110 ms of silence at each hit, or exit code 2 for a fast series.
- **Cause:** The guard against encoded input muted any packet with a prediction residual above 7,000, a limit that had
  been chosen without real percussion.
- **Fix:** The limit is 12,000. The 165 samples of Sonic Pi, scaled to full scale, reach at most 11,020 in packets of 5
  ms and 9,517 in those of 20 ms. A tone and pink noise as AAC, MP3, AC-3, s16be, s24le, s32le and f32le have at least
  12,392 in every 20 ms packet. Synthetic white noise above -8.7 dBFS RMS is still muted: it has the statistics of those
  formats.
- **Test:** `NoiseGuardTest.PassesCymbalsThatPeakAtFullScale`.
- **Expected failure for the open part:** `audio_send_mutes_loud_noise`.
