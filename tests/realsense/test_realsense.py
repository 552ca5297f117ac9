"""The RealSense example, on the scene of software_camera.cpp, through a gateway to a decoding viewer."""

import itertools
import statistics
import struct
import unittest

from support import DEADLINE_MS, EXECUTABLE, run_program

import viewcast
from viewcast import rgbd
from viewcast_tools.local_site import LocalSite, LoggedProcess, wait_until

PROGRAM = EXECUTABLE.parent / "realsense/software_rig"
POSE = "0,1.5,2.5,0,0,0,1"
SENSOR_PERIOD_US = 33_333


class RealSenseTest(unittest.TestCase):
    def setUp(self) -> None:
        self.site = self.enterContext(LocalSite(EXECUTABLE, frames_per_second=15, deadline_ms=DEADLINE_MS))

    def start_rig(self, settings: list[str], flags: list[str]) -> LoggedProcess:
        arguments = [*flags, self.site.get_credential("camera-0"), "1234", POSE, self.site.address]
        return self.site.start_process(["env", *settings, PROGRAM, *arguments])

    def receive_frames(self, rig: LoggedProcess) -> list[viewcast.Frame]:
        viewer = self.enterContext(viewcast.Viewer([self.site.address], self.site.get_credential("viewer-lobby")))
        viewer.set_ranking(["studio/0"])
        frames = []

        def collect_frames() -> bool:
            frames.extend(getattr(viewer.poll_event(), "frames", []))
            return len(frames) >= 30

        wait_until(collect_frames, rig.read_log)
        return frames

    def test_a_cabled_camera_publishes_no_point_outside_its_narrower_colour_image(self) -> None:
        frames = self.receive_frames(self.start_rig(["COLOR_FOCAL_LENGTH=640", "SYNC_MODE=2"], ["--sync-slave"]))
        cloud = rgbd.Decoder().decode_frame(frames[-1])
        self.assertEqual(cloud.point_count, 200 * 300)
        self.assertGreater(min(map(max, struct.iter_unpack("3B", bytes(cloud.colors)))), 100)

    def test_timestamps_of_another_domain_are_not_published(self) -> None:
        self.start_rig(["TIMESTAMP_DOMAIN=0"], []).wait_for_log("not a global time")
        self.start_rig(["TIMESTAMP_DOMAIN=1"], []).wait_for_log("timestamps are arrival times")

    def test_publishes_registered_points_at_their_exposure_times(self) -> None:
        frames = self.receive_frames(self.start_rig([], []))
        times_us = [frame.source_capture_time_us for frame in frames]
        errors_us = [min(time_us % SENSOR_PERIOD_US, -time_us % SENSOR_PERIOD_US) for time_us in times_us]
        self.assertLess(statistics.median(errors_us), 500)
        intervals_us = [later - earlier for earlier, later in itertools.pairwise(times_us)]
        self.assertAlmostEqual(statistics.median(intervals_us), 2 * SENSOR_PERIOD_US, delta=500)

        cloud = rgbd.Decoder().decode_frame(frames[-1])
        positions = list(struct.iter_unpack("3f", bytes(cloud.positions)))
        colors = list(struct.iter_unpack("3B", bytes(cloud.colors)))
        self.assertEqual(len(positions), 320 * 480)
        for row, position, color in [(120, [-0.8, 2.1, 0.5], [1, 0, 0]), (360, [-0.8, 0.9, 0.5], [0, 0, 1])]:
            self.assertEqual([round(value, 3) for value in positions[row * 320 + 160]], position)
            self.assertEqual([round(value / 255, 1) for value in colors[row * 320 + 160]], color)

    def test_reports_a_malformed_pose_and_a_missing_camera(self) -> None:
        for serial, pose, message in [("any", "0,1.5,2.5", "X,Y,Z,QX,QY,QZ,QW"), ("999", POSE, "SERIAL = 999")]:
            with self.assertRaisesRegex(AssertionError, f"exited with 1:\n.*{message}"):
                run_program(PROGRAM, self.site.get_credential("camera-0"), serial, pose, self.site.address)
