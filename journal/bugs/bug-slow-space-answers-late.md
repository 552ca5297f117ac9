# A space below 1 frame a second answers a ranking late

- **Found by:** An independent tester (a model), by reading. A developer (a model) reproduced it.
- **Symptom:** At 0.25 frames a second, a newly ranked healthy stream was neither delivered nor refused for up to 3.95 s.
  The promise is 1 s. At 1 frame a second, the longest of ten simulated waits was 0.98 s.
- **Cause:** `get_timeout_extension` adds a period to the timeouts of a space below 2 frames a second.
- **Fix:** After 880 ms, a stream without a first frame is refused: as `between_captures` if the gateway has described
  and not refused it, and otherwise with the gateway's cause or `no_frames`.
- **Test:** `QuarterFpsSpaceTest.RefusesNewStreamsWithinOneSecond`.
