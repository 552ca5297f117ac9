# A space below 1 frame a second answers a ranking late

- **Found by:** An independent tester (a model), by reading. A developer (a model) reproduced it.
- **Symptom:** At 0.25 frames a second, a newly ranked healthy stream was neither delivered nor refused for up to 3.95 s.
  The promise is 1 s. At 1 frame a second, the longest of ten simulated waits was 0.98 s.
- **Cause:** `get_timeout_extension` adds a period to the timeouts of a space below 2 frames a second.
- **Open; not tried.** Playout could refuse the stream with `between_captures` until its first frame is due.
- **Test:** `slow_space_answers_late`.
