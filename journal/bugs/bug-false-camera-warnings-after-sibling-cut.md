# Bug: false camera warnings after sibling cut

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A site's two gateways lose each other. Both still reach the cameras and the other site, and all frames
  arrive.
- **How it showed.** The test expected no camera_offline at any of the four gateways; got [0, 3, 0, 0].
- **Cause,** by reading. Probably `space_status.cpp` and `site_diagnosis.cpp` judge the site by the active gateway that
  no client follows.
- **Fix.** The cause was `SiteMeter`, which counted the frames that went to the sibling as an outage. While a sibling is
  silent, it now believes a camera that says that it publishes. Cost: meanwhile, pauses of under 2 s are not counted.
- **Test.** `SiteMeter.CountsNoOutageForACameraThatMayPublishToASilentSibling`.
