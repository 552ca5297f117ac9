# `audio receive --delay-ms` dropped late samples without a warning

- **Found by:** An independent tester (a model).
- **Symptom:** 7% of the music became silence when the delay rose for 0.25 s in every 4.5 s.
- **Cause:** A tenth of the messages of 4 s could miss the fixed delay before the track played later.
- **Fix:** At most 5 may. They are still dropped, so that one spike does not put a studio out of step for 4 s.
- **Test:** `AudioMixerTest.AQuarterSecondOfLateMessagesIsListed`.

**Expected failure for the open part:** `audio_lost_in_delay_spikes` in `tests/known_issues`.
