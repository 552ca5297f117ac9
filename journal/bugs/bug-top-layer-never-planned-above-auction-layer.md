# A site never got a top layer above a layer of the auction

- **Found by:** An independent tester (a model).
- **Symptom:** A camera has three inter-coded layers, and two sites have a default viewer of it. One site also has a viewer with its own deadline and a
  limit of two layers. That site's default viewer got 0 of 300 top layers on idle lines, with the cause `no_frames`.
- **Cause:** A site does not request from the source a layer that the auction has granted. The source's plan required a site to be in the lower layer's
  tree if *any* site requested that layer. It thus barred this site from the upper tree, and had no refusal to pass on.
- **Fix:** `RoutedTrack::needs_previous_track` holds for each site, and only if that site requests the lower layer.
- **Test:** The case `top_layer_never_planned_above_auction_layer`.
