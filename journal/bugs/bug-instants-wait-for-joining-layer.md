# Bug: instants wait until their deadline for a layer that is still joining

- **Found by** a developer (a model), in a simulated trace of `dancer_day`.
- **Trigger.** A view change to an intra-coded stream whose layer 0 is prefetched, and whose upper layer needs a round trip.
- **How it showed.** Several instants in a row came up to 200 ms later than their frames allowed, and still lacked the layer.
- **Cause.** Playout expected every frame of a requested layer for 1 s, including those before the first one that its parent sent.
- **Fix.** A layer that the stream's last frame lacked is awaited until it is half a period overdue.
  [latency-tail.md](../latency-tail.md) has the measurements.
- **Test.** `JoiningLayerTest` in `tests/core/playout/layers_test.cpp`.
