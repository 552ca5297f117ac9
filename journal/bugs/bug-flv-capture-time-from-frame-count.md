# A pause of 0.4 s in a pipe blanked its stream for 4.7 s

- **Found by:** An independent tester (a model).
- **Symptom:** A source slower than its nominal rate delivered almost nothing. `audio send --live` lost samples after a
  pause too (live-audio-lost-after-source-gap).
- **Cause:** The timestamps counted frames, and the estimator kept the earliest origin of 64 frames.
- **Fix:** When two successive frames are over 30 ms late and the second does not catch up, the earlier origins are
  dropped. The first frame after a long pause is still late: it cannot be told from one behind a stalled pipe. An
  overloaded encoder with true timestamps now gets times near its arrivals.
- **Test:** `CaptureTimeEstimatorTest.FollowsASourceThatPausesOrIsSlowerThanItsTimestamps`.

The audio's remaining loss is in [bug-live-audio-lost-after-source-gap.md](bug-live-audio-lost-after-source-gap.md).
