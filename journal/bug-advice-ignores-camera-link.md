# Bug: the advice ignores the camera's own link (open)

- **Found by** an independent tester (a model). 0.3.0 has it too.
- **Promise.** The advised rate is one that the paths to the viewers can carry, and a refusal states its true cause.
- **Trigger.** A camera of 15 Mbps follows its advice, and has a link of 10 Mbps to its gateway.
- **How it showed.** Another site got no frame in 40 s, with the cause `slow_camera`. The status said that the camera
  publishes 269 ms after capture, although it publishes at once. A layered camera loses its top layer instead.
- **Cause** (by reading). The gateway's advice knows only the uplink and the links between sites.
  `PublisherEndpoint::get_layer_advice` does not limit it by the path that the publisher itself measures.
- **Test.** `advice_ignores_camera_link`.
