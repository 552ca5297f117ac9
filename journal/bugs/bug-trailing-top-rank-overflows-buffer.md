# A camera that trails by over 256 frames ruins every stream

- **Found by:** An independent tester (a model), with real processes.
- **Symptom:** The space has 60 frames a second and a deadline of 6 s, and the top-ranked camera publishes 5 s after its
  capture. It stays refused with `no_frames`, and the other stream falls to 5 frames a second. With inter-coding, the top
  rank arrives and the other stays refused with `keyframe`. A delay of 3 s works. Release 0.3.0 has it too.
- **Cause:** `FrameQueue` and `TrackBuffer` hold 256 frames and drop the oldest, so the prompt stream cannot
  wait for the trailing one. Playout keeps waiting for it all the same.
- **Fix:** Both hold the stream's captures of one deadline, plus 256 frames. The case now gets 300 of 300 frames of each
  stream. A viewer's memory can grow to the frames of one deadline.
- **Tests:** `trailing_top_rank_overflows_buffer` and `LongDeadlineTest`.
