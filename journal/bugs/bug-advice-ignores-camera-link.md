# Bug: the advice ignores the camera's own link

- **Found by** an independent tester (a model). 0.3.0 has it too.
- **Promise.** The advised rate is one that the paths to the viewers can carry, and a refusal states its true cause.
- **Trigger.** A camera of 15 Mbps follows its advice, and has a link of 10 Mbps to its gateway.
- **How it showed.** Another site got no frame in 40 s, with the cause `slow_camera`. The status said that the camera
  publishes 269 ms after capture, although it publishes at once. A layered camera loses its top layer instead.
- **Cause.** The gateway's advice knows only the uplink and the links between sites.
  `PublisherEndpoint::get_layer_advice` did not limit it by the path that the publisher itself measures.
- **Fix.** The publisher's `AdviceLimiter` limits the rate to 75% of that path, and a frame to what the path carries in
  a third of the deadline. Each layer gets what the layers below it leave. The case now delivers 150 of 150 frames.
- **Remaining.** A camera that ignores its advice on such a link is still refused as `slow_camera`. After a takeover,
  the limit lapses until the path to the new gateway is measured.
- **Test.** `AdviceLimiterTest` and `advice_ignores_camera_link`.
