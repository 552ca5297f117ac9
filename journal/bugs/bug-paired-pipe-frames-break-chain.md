# Frames that reach a pipe in pairs are lost

- **Found by:** An independent tester (a model).
- **Symptom:** Inter-coded frames without timestamps reached `camera --free-running` two at a time. A viewer lost 382 of
  420, and with 0.3.0, 390. If every second frame of 15 fps was 40 ms late, it lost 158 of 210.
- **Cause:** `BurstSpacer` took the median of nine intervals as the period. If they alternate, that is the
  longer one at each late frame, so that frame is not held, and both frames keep about the same capture time.
- **Fix:** The period is at most the median of the means of two consecutive intervals. The viewer loses none of 420
  frames, and lost 0 and 17 on two loaded cores.
- **Rejected:** That median alone is too long for a source that also skips exposures. Of 2,000 simulated arrivals, with
  10% skipped and every seventh late, it left 44 within half a period of their predecessor instead of 9.
- **Open:** If frames always arrive three at a time, 386 of 420 are lost, because most intervals are near 0. The
  rejected estimate still left a third of such frames within half a period of their predecessor.
- **Tests:** `BurstSpacerTest.SpacesFramesThatArriveInPairs` and `paired_pipe_frames_break_chain`.
  `batched_pipe_frames_break_chain` shows what is open.
