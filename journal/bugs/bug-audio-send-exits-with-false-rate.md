# Bug: `audio send` exits with a false sample rate

- **Found by** an independent tester (a model).
- **How it showed.** A metronome that wrote nothing between its beats was refused for "24.1 kHz". A source that caught
  up after a stall of the sender was refused for "105.7 kHz".
- **Cause.** The monitor divided the samples by the time of their arrival.
- **Fix.** It measures by capture times, starts again after each pause, and refuses a rate only if the capture intervals
  exclude 48 kHz. A source that pauses more often than every 2 s is therefore not checked.
- **Test.** `SampleRateMonitorTest.AcceptsRegularPauses` and `AcceptsABacklogAtTwiceRealTimeOrFaster`.
