# Bug: the main layer returns seconds after a layer limit ends

- **Found by** an independent tester (a model). It was not tried on 0.3.0.
- **Trigger.** A camera publishes 25 or 30 fps in a 15 fps space, with an intra-coded preview and an inter-coded main
  layer, as `camera --live --preview` does. A viewer removes its limit of one layer.
- **How it showed.** In 4 of 9 changes the main layer took from 2.4 to over 10 s, and in the others at most 0.5 s.
- **Cause** (by reading). `Playout::set_layer_limits` does not call `update_tick_period`. Until the gateway's status or
  the view changes, playout omits every other frame, which breaks the main layer's chain.
- **Fix.** `set_layer_limits` and `lower_layer_limit` update the tick period.
- **Test.** `lifted_layer_limit_leaves_preview`, and
  `LayersTest.InstantsFollowAFasterInterCodedLayerOnlyWithinTheLayerLimit`.
