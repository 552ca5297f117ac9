# Bug: with `--delay-ms`, a takeover swaps cues

- **Found by** an independent tester (a model).
- **How it showed.** With gateways whose clocks differed by 20 ms, four takeovers swapped two pairs of a fader's cues.
- **Cause.** Each cue's time used the present offset of the space's clock, which can step back.
- **Fix.** The times that `CueInput` assigns never fall. A step of over 5 s is followed, so that a wrong clock holds up
  no later cue.
- **Test.** `CueTimingTest.DelayedCuesKeepTheirOrderWhenTheClockOfTheSpaceStepsBack`.
