# Recorders followed different takes

- **Found by** an independent tester (a model).
- **Symptom:** after two simultaneous starts, each site recorded the other's take. A recorder that missed a start within 1 s of a stop
  never learned of it.
- **Cause:** each recorder ordered the commands by its own estimates of their times, and ignored a repeated one within 1 s of its own.
- **Fix:** the [take's state](../take-state.md) has a total order.
- **Tests:** `TakeConvergenceTest` and `TakeStateTest.AMissedStartWithinTheTimeErrorOfAStopIsLearned`.
