# A refused WAV export left 4.3 GB

- **Found by:** An independent tester (a model).
- **Symptom:** An export past 6.2 hours was refused late, and its leftover blocked the advised retry.
- **Cause:** The limit was checked only when it was reached, and an exception removed nothing.
- **Fix:** The index gives the length in advance. A failed export removes its temporary files.
- **Test:** `test_too_much_sound_is_refused_before_anything_is_written` in Sdk.exports.
