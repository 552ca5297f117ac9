# Bug: advice resets while stream is refused

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A camera with three layers (1, 3 and 11 Mbps at full quality) obeys its advice. A viewer of whole frames
  is behind a link of 3 Mbps and 100 ms.
- **How it showed.** The test expected at least 75 of the 300 frames from 10 s to 30 s; got 0; a requested layer's
  advice fell to 0 (no limit) 39 times.
- **Cause.** `demand.cpp` withdraws the layers above a refused one. `advice_model.cpp` then gives 0, and
  `encoder_advisor.cpp` applies it at once, while it keeps the layer requested for 2 s.
- **Fix.** The advisor keeps a site's withdrawn request for a layer while the layer below is refused to that site, and
  for 2 s after it is granted.
- **Test.** `AdviceConvergenceTest.TheLayersAboveARefusedOneKeepTheirLimits`.
