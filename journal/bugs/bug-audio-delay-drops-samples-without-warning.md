# `audio receive --delay-ms` dropped late samples without a warning

- **Found by:** An independent tester (a model).
- **Symptom:** 7% of the music became silence when the delay rose for 0.25 s in every 4.5 s.
- **Cause:** A tenth of the messages of 4 s could miss the fixed delay before the track played later.
- **Fix:** At most 5 may. They are still dropped, so that one spike does not put a studio out of step for 4 s.
- **Test:** `AudioMixerTest.AQuarterSecondOfLateMessagesIsListed`.

## Recurring spikes

- **Symptom:** Spikes every 4.5 s each caused silence, and each return to the delay skipped samples.
- **Cause:** The delay forgot a spike after 4 s, and tolerated 5 late messages again.
- **Fix:** From the second spike within 30 s, the delay covers the highest latency of 30 s, also without `--delay-ms`.
- **Test:** `AudioMixerTest.RecurringSpikesKeepTheDelayRaisedUntilTheyEnd`. With real processes, the second spike
  paused the track for 85 ms, and the later ones did not.
- **Cost:** Such a track plays later for 30 s. An isolated spike still costs samples: a return without skipping would
  need a stretch of 0.5% for 17 s, with the studio out of step meanwhile.
