# Hidden pictures left after `air on`

Found by an independent tester (a model), also as `live_camera_sends_frame_from_before_air_on`.

**Cause.** Receivers ignored capture times, and `camera --live` stamped a waiting frame with the next tick.

**Fix.** A receiver withholds what was captured before it learned of the `on`. The camera keeps the own time of a frame
from before the `on`, and the gateway allows 20 ms for the camera to learn of it. Pictures that an encoder holds back
without a capture time cannot be told from new ones, and payloads are opaque, so those limits stay.

**Tests.** `AirCompatibilityTest.AnotherSiteWithholds*`, `AirSwitchTest.AFrameStampedBefore*`. The camera's half has no
test in the project.
