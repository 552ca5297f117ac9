# The last Annex B frame before a pause was dated at the resumption

- **Found by:** A developer (a model), by reading. 0.3.0 has it too.
- **Symptom:** After a pause of 2 s, `camera --live` published a frame that was 2 s old as new, and viewers showed it.
- **Cause:** Only the start of the next frame completes an Annex B frame, and it was dated then.
- **Fix:** A frame that waits over twice as long as usual, plus 50 ms, is dated at the time of its usual completion.
- **Rejected:** Publishing a frame when the pipe is idle would truncate that of a writer that stalls within it. Dating
  every frame by its own bytes would make all frames of `--live` miss their ticks.
- **Cost:** The frame is dropped as late, so an inter-coded stream resumes only at its next key frame. A source that
  slows to under half its rate has up to five frames dated earlier than the others.
- **Test:** `CompletionDelayMeterTest`, and the case `annex_b_frame_before_pause_is_dated_late`.
