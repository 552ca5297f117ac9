# Bug: false offline when layer is omitted

- **Found by** an independent tester (a model), on 0.3.0.
- **How it showed.** When a publishing camera omitted its upper layer, a viewer of whole frames was told `unreachable`
  and then `offline`, and lost 6 to 12 of 450 frames.
- **Cause.** The receiving site took the silent layer for a failed parent, and the source called it offline. A stream
  has its worst layer's state.
- **Fix.** The source marks the layer's descriptor `is_intermittent` from its first omitted frame, and receivers then
  count its gaps as neither a stall nor loss. No layer is offline while layer 0 flows.
- **Cost.** While a layer is intermittent, a site leaves its parent only if that falls silent or refuses, and not for
  missing frames.
- **Test.** `OmittedLayerTest.ALayerThatEndsIsWithdrawnWithoutARefusal`.
