"""The RealSense driver, on the scene of software_camera.cpp, through `viewcast capture` to a decoding viewer."""

import itertools
import json
import shutil
import statistics
import unittest

from capture_support import Studio, decode_points
from support import EXECUTABLE, run_program

from viewcast_tools.local_site import LoggedProcess

BUILD_DIRECTORY = EXECUTABLE.parent / "realsense"
SENSOR_PERIOD_US = 33_333
# The uncalibrated camera is at (0, 1, 2.5). The volume holds the half of the scene that is 2 m away.
VOLUME = "volume_min_meters = [-9, -9, -1]\nvolume_max_meters = [9, 9, 9]"


class RealSenseTest(unittest.TestCase):
    def setUp(self) -> None:
        self.studio = self.enterContext(Studio())
        self.studio.start_gateway()

    def start_capture(self, settings: list[str], arguments: list[str]) -> LoggedProcess:
        command = ["env", *settings, str(BUILD_DIRECTORY / "software_realsense"), *arguments]
        self.studio.write_rig(f"command = {json.dumps(command)}", settings=VOLUME)
        return self.studio.start_capture()

    def test_a_cabled_camera_publishes_no_point_outside_its_narrower_colour_image(self) -> None:
        capture = self.start_capture(["COLOR_FOCAL_LENGTH=640", "SYNC_MODE=2"], ["1234", "slave"])
        positions, colors = decode_points(self.studio.receive_frames(capture, "studio/0", 30)[-1])
        self.assertEqual(len(positions), 200 * 300)
        self.assertGreater(min(map(max, colors)), 100)

    def test_timestamps_of_another_domain_are_not_published(self) -> None:
        for domain, message in ((0, "not a global time"), (1, "timestamps are arrival times")):
            capture = self.start_capture([f"TIMESTAMP_DOMAIN={domain}"], ["any"])
            capture.wait_for_log(message)
            self.assertNotIn("publishing", capture.read_log())

    def test_publishes_registered_points_at_their_exposure_times(self) -> None:
        frames = self.studio.receive_frames(self.start_capture([], ["1234"]), "studio/0", 30)
        times_us = [frame.source_capture_time_us for frame in frames]
        errors_us = [min(time_us % SENSOR_PERIOD_US, -time_us % SENSOR_PERIOD_US) for time_us in times_us]
        self.assertLess(statistics.median(errors_us), 500)
        intervals_us = [later - earlier for earlier, later in itertools.pairwise(times_us)]
        self.assertAlmostEqual(statistics.median(intervals_us), 2 * SENSOR_PERIOD_US, delta=500)

        positions, colors = decode_points(frames[-1])
        self.assertEqual(len(positions), 320 * 480)
        for row, position, color in [(120, [-0.8, 1.6, 0.5], [1, 0, 0]), (360, [-0.8, 0.4, 0.5], [0, 0, 1])]:
            self.assertEqual([round(value, 3) for value in positions[row * 320 + 160]], position)
            self.assertEqual([round(value / 255, 1) for value in colors[row * 320 + 160]], color)

    def test_a_missing_camera_is_reported_with_the_connected_ones(self) -> None:
        self.start_capture([], ["999"]).wait_for_log(r"device = 999, but .* serial numbers \[1234\]")

    def test_cameras_that_other_drivers_hold_are_skipped(self) -> None:
        self.start_capture(["BUSY_CAMERA_COUNT=2"], ["1234"]).wait_for_log("publishing depths")
        self.start_capture(["BUSY_CAMERA_COUNT=1"], ["any"]).wait_for_log(r"\[1234\]; another camera is in use")

    def test_the_packaged_driver_runs_with_its_own_libraries(self) -> None:
        [package] = BUILD_DIRECTORY.glob("viewcast-realsense_*.deb")
        run_program("dpkg", "-x", package, self.studio.directory)
        directory = self.studio.directory / "usr/bin"
        self.assertIn("viewcast-realsense/librealsense2", run_program("ldd", directory / "viewcast-realsense").stdout)
        shutil.copy(EXECUTABLE.with_name("viewcast-capture"), directory)
        self.studio.write_rig('sensor = "realsense"\ndevice = "999"\nsync = "master"', settings=VOLUME)
        capture = self.studio.start_process(directory / "viewcast-capture", "capture", "rig.toml")
        capture.wait_for_log("(?s)viewcast-realsense: device = 999.*will be reconnected")
