# An unverified capture time exceeds its stated error

- **Found by:** An independent tester (a model), once. A developer (a model) reproduced it.
- **Symptom:** Over two links with 19 ms of asymmetry each, from sites without a time source, a message's capture time
  was wrong by 18.8 ms, and `capture_time_error_us` was 11.4 ms. `is_deadline_verified` was false.
- **Cause:** Without references, the error covers 20 ms of asymmetry for the whole route (docs/time.md), and this route
  has 38 ms. `tracks.h` states the bound without that condition.
- **Fix:** A true bound is half the route's round trip, which messages do not carry. But each hop splits its round trip
  equally, so the message's estimated delay is at least that half. The stated error of an unverified message now includes it.
- **Cost:** The stated error in this case is 72 ms. The deadline still assumes 20 ms of asymmetry, so no more is dropped.
- **Later:** The bound also needed the [reverse route's delay](bug-shorter-route-exceeds-stated-time-error.md).
- **Test:** `CaptureTimingTest.StatedErrorOfAMessageHoldsAtAnyAsymmetry`, and the case
  `relayed_track_exceeds_stated_time_error`.
