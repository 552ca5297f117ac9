# Bug: advised rate exceeds uplink

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A camera with one layer of 30 Mbps at full quality obeys every figure of its advice. Its site's uplink is
  limited to 2 Mbps.
- **How it showed.** The test expected about 150 frames from 5 s to 15 s; got 0, with advised rates from 3.4 to 2.4
  Mbps.
- **Cause.** `advice_model.cpp` advises at least 1/8 of the peak rate, also for the only layer. The peak
  stems from the frames before the first advice, and decays with 30 s (`encoder_advisor.cpp`).
- **Fix.** The floor of an eighth of the peak rate holds only if some copy can carry that much, or for an upper layer
  with viewers at its own site. The cost: viewers at the own site see layer 0 at the rate of the remote paths, however
  low.
- **Test.** `AdviceConvergenceTest.TheOnlyLayerShrinksToAFifteenthOfItsRate`.
