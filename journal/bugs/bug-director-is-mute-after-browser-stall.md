# Bug: one stall of her browser mutes the director for minutes

- **Found by** an independent tester (a model).
- **How it showed.** After a pause of 2 s, no studio got her packets, since they were dated 2 s too early.
- **Cause.** The `AudioContext`'s clock stands still during the stall, and its estimated lag could rise only by 0.5% of
  the elapsed time.
- **Fix.** `InputClock` accepts a higher lag once it has lasted 250 ms without falling. Blocks that only waited for the
  page's thread keep their old times.
- **Test.** `web/tests/voice_timing_test.ts`.
