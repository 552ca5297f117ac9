# Bug: returning layer loses first frame

- **Found by** a developer (a model), as the open part of [another bug](bug-sparse-upper-layer-breaks-stream.md).
- **How it showed.** A camera resumed an upper layer after 3 s. A viewer of whole frames, 120 ms away, lost the first
  frames with that layer.
- **Cause.** A site requests a layer only once the source describes it, and the source describes it only after a frame.
  The cached frames then arrive three one-way delays after their capture. A layer that begins late had the same fault.
- **Fix.** Each gateway notes which layers of a stream are not described. For two deadlines after that ends, it also sends
  their frames along the edges of layer 0. No message changes.
- **Cost.** A site that does not need the layer gets it for about 0.7 s. These frames are not admitted, so they use only
  spare capacity, and a full uplink can still lose them. A relay of 0.3.0 does not pass them on.
- **Test.** `NewLayerTest`, through a relay. It replaces a case that ran in real time, and that passed after the fix.
