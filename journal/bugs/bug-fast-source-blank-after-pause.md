# A source faster than its FLV timestamps stayed blank after a pause

- **Found by:** An independent tester (a model).
- **Symptom:** A 30 fps source with 25 fps timestamps paused for 2 s, and then lost its frames for 8.3 s.
- **Cause:** Its timestamps' origin always falls, which the fix of lagging-encoder-frames-stamped-fresh took for
  catching up.
- **Fix:** The drift is measured over the last 32 to 64 frames without a stall. Only a fall beyond it is catching up.
- **Test:** `CaptureTimeEstimatorTest.FollowsASourceThatIsFasterThanItsTimestampsAcrossPauses`.
- **Remaining:** Until 32 consecutive frames have arrived without a stall, the drift is unknown and counts as zero.
