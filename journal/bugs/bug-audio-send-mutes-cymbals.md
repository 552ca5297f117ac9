# `audio send` muted cymbals

- **Found by:** An independent tester (a model).
- **Symptom:** 110 ms of silence at each hit, or exit code 2 for a fast series.
- **Cause:** The guard against encoded input muted any packet with a prediction residual above 7,000, a limit that had
  been chosen without real percussion.
- **Fix:** The limit is 12,000. The 165 samples of Sonic Pi, scaled to full scale, reach at most 11,020 in packets of 5
  ms and 9,517 in those of 20 ms. A tone and pink noise as AAC, MP3, AC-3, s16be, s24le, s32le and f32le have at least
  12,392 in every 20 ms packet.
- **Test:** `NoiseGuardTest.PassesCymbalsThatPeakAtFullScale`.

## Loud white noise

- **Symptom:** White noise above -8.7 dBFS RMS was still muted.
- **Fix:** A muted packet must also have a sample above 30,000, as misread formats do.
- **Test:** `NoiseGuardTest.PassesWhiteNoiseThatStaysBelowFullScale`, and the case `audio_send_mutes_loud_noise`.
- **Remaining:** Noise of that level that also peaks within 0.8 dB of full scale is muted. Uniform noise at full scale
  is the same bytes as random data, so no rule can pass one and refuse the other.
  `NoiseGuardTest.ExpectedFailureABurstOfWhiteNoiseNearFullScaleIsMuted` shows it.
