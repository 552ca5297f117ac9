# Bug: omitted layer blanks older site

- **Found by** an independent tester (a model), in the changes for 0.4.0.
- **How it showed.** While a camera behind an upgraded gateway omitted its upper layer, a viewer of whole frames at a
  0.3.0 site got 6 of 120 frames.
- **Cause.** The source [kept the layer described](bug-sparse-upper-layer-breaks-stream.md) as `is_intermittent`, which
  0.3.0 ignores. That site took the silent layer for a failed path.
- **Fix.** A source holds an omitted layer only while every neighbour has `kIntermittentLayerCapability`. A relay
  removes intermittent layers from the catalogs that it passes to a site without it.
- **Cost.** While a source has a 0.3.0 neighbour, sparse layers lose frames at every site, as in 0.3.0. A 0.3.0 site
  with no link to the source gets no intermittent layer.
- **Test.** `OmittedLayerTest.NoOmittedLayerIsHeldForAnOlderNeighbor` and `ARelayDescribesNoOmittedLayerToAnOlderSite`.
