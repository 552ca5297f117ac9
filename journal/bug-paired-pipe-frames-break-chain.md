# Frames that reach a pipe in pairs are lost

- **Found by:** An independent tester (a model).
- **Symptom:** Inter-coded frames without timestamps reached `camera --free-running` two at a time. A viewer lost 382 of
  420, and with 0.3.0, 390. If every second frame of 15 fps was 40 ms late, it lost 158 of 210.
- **Cause:** By reading, `BurstSpacer` takes the median of nine intervals as the period. If they alternate, that is the
  longer one at each late frame, so that frame is not held, and both frames keep about the same capture time.
- **Fix:** None tried.
- **Test:** `paired_pipe_frames_break_chain`.
