"""examples/depth_video.py, from the images of its ball to the points at a viewer."""

import sys

import numpy as np
from support import SOURCE_DIRECTORY, SiteTestCase


class DepthVideoTest(SiteTestCase):
    def test_a_missing_credential_is_named(self) -> None:
        arguments = [SOURCE_DIRECTORY / "examples/depth_video.py", "camera", "absent.pem", self.site.address]
        self.site.start_process([sys.executable, *arguments]).wait_for_log("absent.pem")

    def test_the_viewer_writes_the_points_of_the_ball(self) -> None:
        for role, credential, extra in [("camera", "camera-0", []), ("viewer", "viewer-lobby", ["studio/0", "a.ply"])]:
            arguments = [role, self.site.get_credential(credential), self.site.address, *extra]
            process = self.site.start_process(
                [sys.executable, SOURCE_DIRECTORY / "examples/depth_video.py", *arguments]
            )
        process.wait_for_log(r"(.* from 640 columns\n){5}")
        process.stop_process()
        body = (self.site.directory / "a.ply").read_bytes().split(b"end_header\n", 1)[1]
        points = np.frombuffer(body, [("position", "<f4", 3), ("color", "u1", 3)])
        self.assertAlmostEqual(len(points) / (np.pi * 120**2), 1, delta=0.03)
        # The ball's red rises by 1 for each 3 mm that it bulges toward the camera.
        errors_mm = -1000 * points["position"][:, 2] - (2000 - 3 * (points["color"][:, 0] - 130.0))
        self.assertLess(np.percentile(abs(errors_mm), 95), 10)
        self.assertAlmostEqual(np.ptp(points["position"][:, 1]), 0.8, delta=0.03)
