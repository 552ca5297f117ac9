# An unverified capture time exceeds its stated error

- **Found by:** An independent tester (a model), once. A developer (a model) reproduced it.
- **Symptom:** Over two links with 19 ms of asymmetry each, from sites without a time source, a message's capture time
  was wrong by 18.8 ms, and `capture_time_error_us` was 11.4 ms. `is_deadline_verified` was false.
- **Cause:** Without references, the error covers 20 ms of asymmetry for the whole route (docs/time.md), and this route
  has 38 ms. `tracks.h` states the bound without that condition.
- **Open.** Packets cannot measure asymmetry. A true bound is half the route's round trip, which messages do not carry.
- **Test:** `relayed_track_exceeds_stated_time_error`.
