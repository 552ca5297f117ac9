# A moving dancer hides a gap from `record --position`

- **Found by:** An independent tester (a model).
- **Symptom:** A studio's cameras were too late for 12 s of a take of 28 s, and `record` exited with 0. Its dancer ran
  in a circle every 4.5 s. With a circle every 6 s the gap was reported as 2.5 s, and with a still dancer as 12.3 s.
- **Cause:** `CompletenessMonitor` measures gaps only by stream. A change of the ranking ends the gap, and
  the next stream gets a new join time.
- **Fix:** Gaps are also measured for each ranked site, and for the whole view, whose ranking may alternate between
  sites. Such a gap may be 1 s longer than `--max-gap-s`, because another stream may have been joining.
- **Tests:** `MovingDancerTest`, and the case `moving_dancer_hides_recording_gap`.
