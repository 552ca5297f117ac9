# Replayed pictures lagged the music, and a stall aborted the replay

- **Found by:** An independent tester (a model).
- **Symptom:** After a 1 s stall, pictures stayed 933 ms behind. An unselected 30 fps stream halved their speed. With a
  500 ms deadline, a stall gave "exceeds its bits_per_second" (replay-aborts-after-stall).
- **Cause:** Every recorded instant took one tick, while tracks kept a fixed timeline and caught up in a burst.
- **Fix:** All threads share a `ReplayTimeline`, which a late one postpones by whole periods. Only replayed frames take
  time, and a rejected message is repeated.
- **Test:** `ReplayTimelineTest`, and `ReplayTest` in `tests/sdk/test_recording_faults.py`.
