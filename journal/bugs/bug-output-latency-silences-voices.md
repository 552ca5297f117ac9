# Bug: output latency silences distant voices

- **Found by** an independent tester (a model).
- **How it showed.** With `hold=all` and 250 ms of output latency, a voice that arrived after 180 ms played in 0 of 10
  s.
- **Cause.** The hold allows 100 ms for the output, and the page dropped every packet whose time had passed.
- **Fix.** `LateDelay` delays such a voice by what its packets need. Music that misses its time is still dropped,
  because it would put dancers off the beat.
- **Test.** `web/tests/voice_timing_test.ts`.
