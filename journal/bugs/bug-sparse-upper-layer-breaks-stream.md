# Bug: sparse upper layer breaks stream

- **Found by** an independent tester (a model), on 0.3.0.
- **How it showed.** With an upper layer on one frame in 30, no such frame reached a viewer of whole frames, and the
  chain of layer 0 broke each time: 230 of 300 frames.
- **Cause.** The source withdrew the layer after 600 ms, and the request that its next frame caused came too late for
  that frame.
- **Fix.** A layer that has returned within 60 s stays described for twice its longest omission, as an
  [intermittent](bug-false-offline-when-layer-is-omitted.md) one.
- **Cost.** Its capacity stays reserved meanwhile. Holding every ended layer would keep a stream refused after its
  camera has dropped the layer that did not fit, so the first return has [its own fix](bug-returning-layer-loses-first-frame.md).
- **Test.** `OmittedLayerTest.ASparseLayerStaysGrantedBetweenItsFrames`.
