# The pictures of an MP4 file drifted from its sound

- **Found by:** An independent tester (a model).
- **Symptom:** At 14.985 frames a second, they were 393 ms early after 20 minutes.
- **Cause:** ffmpeg got the rate with four digits.
- **Fix:** It gets the exact fraction.
- **Test:** `test_each_picture_is_at_its_time_for_any_period_and_speed` in Sdk.exports.
