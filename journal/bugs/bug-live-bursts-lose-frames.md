# `camera --live` loses two thirds of the frames that arrive in bursts of three

- **Found by:** An independent tester (a model).
- **Symptom:** Of 180 intra-coded FLV frames in bursts of three, 120 were lost, although all could meet the deadline.
- **Cause:** `FrameBacklog::add_frame` took two waiting frames for an input that is ahead of the ticks, and dropped them
  at the next key frame. They were late instead, and their ticks were unused.
- **Fix:** Up to 16 frames stay if their timestamps or capture times span at most 250 ms.
- **Limit:** Without either, a burst looks like a fast input, and is still dropped.
- **Tests:** `FrameBacklogTest.ALiveInputKeepsAShortBurst*` and `live_bursts_lose_frames`.
