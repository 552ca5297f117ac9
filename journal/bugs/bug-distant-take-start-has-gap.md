# The first `take start` of a distant site without a recorder gave a take with a gap

- **Found by:** An independent tester (a model).
- **Symptom:** With lines of 180 ms and no fault, every camera began 0.8 s after the command, so `start`, `stop` and
  `merge` exited with 1, in 4 of 4 runs.
- **Cause:** The command was published before any site had subscribed to its new track, and so needed a repair: five
  one-way delays instead of one.
- **Fix:** `take start` first waits for three one-way delays to the nearest recorder, and for at most 1 s. A site with a
  recorder does not wait. 4 of 4 runs were then complete.
- **Test:** `TakeClientsTest.AStartWaitsOnlyForTheNearestRecorderThatCanPassItOn` checks the delay. No test checks the
  time of the command on real lines, since that depends on the machine's load.
