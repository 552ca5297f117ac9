# `viewer` ignores new rankings while its output's reader is slow

- **Found by:** An independent tester (a model).
- **Symptom:** A program read 10 of the 15 intra-coded frames a second from `viewcast viewer --rankings-from-stdin`, and
  wrote a new ranking. The next 10 s had 100 frames of the old stream and none of the new one. 0.3.0 does the same.
- **Cause:** The loop of `receive_view` polls standard input only when `poll_event` has no event. While each write
  blocks for over a period, an instant is always pending.
- **Fix:** It polls before each event. The old stream then got 1 frame, and the new one 99.
- **Test:** `slow_reader_blocks_ranking_change`.
