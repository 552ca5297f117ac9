"""The Python bindings against a real gateway."""

import array
import ctypes
import dataclasses
import itertools
import re
import select
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from support import SOURCE_DIRECTORY, SiteTestCase, run_program

import viewcast
from viewcast import _native, _structs
from viewcast_tools.local_site import TIMEOUT_S, wait_until

HEADER = (SOURCE_DIRECTORY / "include/viewcast/viewcast.h").read_text()


class DeclarationTest(unittest.TestCase):
    def test_structs_and_enums_match_the_header(self):
        conditions = []
        for prefix, members in [("VIEWCAST_REASON", viewcast.Reason), ("VIEWCAST_CAUSE", viewcast.Cause)]:
            conditions += [f"{prefix}_{member.name} == {member.value}" for member in members]
            self.assertEqual(len(members), len(re.findall(rf"{prefix}_\w+ =", HEADER)))
        for name, body in re.findall(r"typedef struct viewcast_(\w+) \{(.*?)\}", HEADER, re.DOTALL):
            structure = getattr(_structs, name.title().replace("_", ""))
            field_names = re.findall(r"(\w+)(?:\[\d\])?;", re.sub(r"/\*.*?\*/", "", body, flags=re.DOTALL))
            self.assertEqual([field[0] for field in structure._fields_], field_names)
            conditions.append(f"sizeof(viewcast_{name}) == {ctypes.sizeof(structure)}")
            for field_name in field_names:
                field = getattr(structure, field_name)
                conditions.append(f"offsetof(viewcast_{name}, {field_name}) == {field.offset}")
                conditions.append(f"sizeof(((viewcast_{name}*)0)->{field_name}) == {field.size}")
        source = HEADER + "".join(f'_Static_assert({condition}, "{condition}");\n' for condition in conditions)
        run_program("cc", "-fsyntax-only", "-x", "c", "-", input=source)

    def test_a_function_that_an_older_library_lacks_fails_only_when_called(self):
        function = _native._declare_function("missing_function", ctypes.c_int)
        with self.assertRaisesRegex(viewcast.Error, f"{viewcast.get_version()} lacks viewcast_missing_function"):
            function()

    def test_every_function_is_bound(self):
        names = set(re.findall(r"VIEWCAST_API [\w *]+ viewcast_(\w+)\(", HEADER))
        # time.sleep and the enums replace these.
        self.assertEqual(names - set(vars(_native)), {"publisher_wait_until", "get_reason_name", "get_cause_name"})

    def test_the_package_has_the_version_of_the_library(self):
        project = (SOURCE_DIRECTORY / "bindings/python/pyproject.toml").read_text()
        self.assertIn(f'version = "{viewcast.get_version()}"', project)


class ClientTest(SiteTestCase):
    def setUp(self):
        super().setUp()
        self.viewer = self.start_client(viewcast.Viewer, "viewer-lobby")
        self.publisher = self.start_client(viewcast.Publisher, "camera-0")

    def start_client(self, client_type, credential, **options):
        return self.enterContext(client_type([self.site.address], self.site.get_credential(credential), **options))

    def publish_until(self, payload, is_expected, upper_layers=()):
        """Returns the events up to the first expected one."""
        events = []
        end_time_s = time.monotonic() + TIMEOUT_S
        while not events or not is_expected(events[-1]):
            self.assertLess(time.monotonic(), end_time_s, events[-10:])
            if (event := self.viewer.poll_event()) is not None:
                events.append(event)
                continue
            tick_time_us = self.publisher.take_tick_us()
            self.publisher.wait_until(tick_time_us)
            self.publisher.publish_frame(
                payload, capture_time_us=tick_time_us, is_keyframe=True, upper_layers=upper_layers
            )
        return events

    def test_every_kind_of_buffer_arrives_unchanged_and_outlives_the_viewer(self):
        self.viewer.set_ranking(["studio/0"])
        payloads = [b"a\0b", bytearray(b"mutable"), array.array("I", range(50_000)), memoryview(b"strided")[::2], b""]
        frames = []
        for payload in payloads:
            size = len(bytes(payload))
            events = self.publish_until(
                payload,
                lambda event, size=size: isinstance(event, viewcast.Instant) and len(event.frames[0].payload) == size,
            )
            frames.append(events[-1].frames[0])
        self.assertGreaterEqual(self.viewer.get_status().delivered_frame_count, len(payloads))
        self.assertGreaterEqual(self.publisher.get_status().published_frame_count, len(payloads))
        self.viewer.close()
        self.assertEqual([frame.payload for frame in frames], [bytes(payload) for payload in payloads])
        self.assertEqual({frame.stream for frame in frames}, {"studio/0"})
        self.assertTrue(all(first.sequence < second.sequence for first, second in itertools.pairwise(frames)))

    def test_a_view_is_sent_and_acknowledged_and_an_absent_camera_is_refused(self):
        self.viewer.set_ranking(["studio/1"])
        self.assertTrue(select.select([self.viewer], [], [], TIMEOUT_S)[0])
        sent = self.viewer.poll_event()
        self.assertEqual(sent, viewcast.ViewSent(sent.view_id, ["studio/1"]))
        expected = [viewcast.ViewAcked(sent.view_id), viewcast.StreamStatus("studio/1", False, viewcast.Reason.OFFLINE)]
        while expected:
            expected.remove(event := self.publish_until(b"", lambda event: event in expected)[-1])
            if isinstance(event, viewcast.StreamStatus):
                self.assertEqual((event.detail.cause, event.detail.site), (viewcast.Cause.CAMERA_OFFLINE, "studio"))

    def test_a_pose_ranks_the_camera_that_looks_the_same_way(self):
        front = viewcast.Pose(position=(0, 1.5, 3))
        back = viewcast.Pose(position=(0, 1.5, -3), orientation=(0, 1, 0, 0))
        cameras = [viewcast.CameraLayout(7, front, 1.5, 1), viewcast.CameraLayout(8, back, 1.5, 1)]
        self.viewer.set_layout([viewcast.SiteLayout("far", (0, 0, 0), cameras, [(0, 0, 0), (0.5, 0, 0)])])
        for pose, stream in [(front, "far/7"), (back, "far/8")]:
            self.viewer.set_pose(pose, fov_radians=1.5, max_stream_count=1)
            events = self.publish_until(b"", lambda event: isinstance(event, viewcast.ViewSent))
            self.assertEqual(events[-1].ranking, [stream])

    def test_a_viewer_gets_all_layers_unless_it_accepts_and_requests_fewer(self):
        self.publisher = self.start_client(viewcast.Publisher, "camera-1", layer_utilities=[0.25, 0.5, 1])
        layers = [viewcast.Layer(bytearray(b"half"), True), viewcast.Layer(memoryview(b"f-u-l-l")[::2], True)]
        expected_layers = [viewcast.Layer(b"half", True), viewcast.Layer(b"full", True)]
        partial_viewer = self.start_client(
            viewcast.Viewer, "viewer-lobby", accepts_partial_frames=True, sync_scope="site"
        )
        partial_viewer.set_layer_limit("studio/1", 1)
        for viewer, upper_layer_count in [(self.viewer, 2), (partial_viewer, 0)]:
            self.viewer = viewer
            viewer.set_ranking(["studio/1"])
            instant = self.publish_until(b"quarter", lambda event: isinstance(event, viewcast.Instant), layers)[-1]
            [frame] = instant.frames
            self.assertEqual((frame.payload, frame.published_layer_count), (b"quarter", 3))
            self.assertEqual(frame.upper_layers, expected_layers[:upper_layer_count])
            expected_cause = None if upper_layer_count else viewcast.Cause.LAYER_LIMIT
            self.assertEqual(frame.missing_layer and frame.missing_layer.cause, expected_cause)
            self.assertTrue(instant.is_deadline_verified and instant.is_window_verified)

    def test_a_newer_publisher_replaces_the_older_one(self):
        self.viewer.set_ranking(["studio/0"])
        self.publish_until(b"older", lambda event: isinstance(event, viewcast.Instant))
        older, newer = self.publisher, self.start_client(viewcast.Publisher, "camera-0")

        def publish_both():
            for publisher in (newer, older):
                publisher.publish_frame(b"", capture_time_us=publisher.get_time_us(), is_keyframe=True)

        with self.assertRaisesRegex(viewcast.ReplacedError, "same credential"):
            wait_until(publish_both, self.site.gateway.read_log)
        self.assertEqual([older.get_status().is_replaced, newer.get_status().is_replaced], [True, False])

    def test_one_exposure_is_selected_for_each_tick(self):
        publisher = self.start_client(viewcast.Publisher, "camera-1", sensor_frames_per_second=90)
        wait_until(lambda: publisher.get_status().has_grid, publisher.get_connection_error)
        start_time_us = publisher.get_time_us() - 1_000_000
        selected_count = sum(publisher.select_exposure(start_time_us + index * 11_111) for index in range(90))
        self.assertAlmostEqual(selected_count, 30, delta=1)
        with self.assertRaisesRegex(viewcast.InvalidArgumentError, "not later"):
            publisher.select_exposure(start_time_us)

    def test_the_layout_is_read_from_the_gateway_or_as_it_was_set(self):
        [site] = wait_until(self.viewer.get_layout, self.viewer.get_connection_error)
        self.assertEqual((site.site_name, site.cameras[1].pose.position), ("studio", (0, 0.5, 2)))
        sites = [site, dataclasses.replace(site, site_name="far", dancer_positions=[(1, 0, 2), (3, 0, 4)])]
        self.viewer.set_layout(sites)
        self.assertEqual(self.viewer.get_layout(), sites)

    def test_errors_name_the_argument(self):
        pose = viewcast.Pose(position=(0, 0, 0))
        with self.assertRaisesRegex(viewcast.ConfigurationError, "absent"):
            viewcast.Viewer([self.site.address], self.site.directory / "absent")
        with self.assertRaisesRegex(TypeError, "not one string"):
            self.viewer.set_ranking("studio/0")
        with self.assertRaisesRegex(ValueError, "NUL"):
            self.viewer.set_ranking(["studio/0\0"])
        with self.assertRaisesRegex(ValueError, "max_stream_count = -1"):
            self.viewer.set_pose(pose, fov_radians=1, max_stream_count=-1)
        with self.assertRaisesRegex(ValueError, "expected 4 numbers"):
            self.viewer.set_pose(dataclasses.replace(pose, orientation=(0, 0, 1)), fov_radians=1, max_stream_count=1)
        with self.assertRaisesRegex(viewcast.InvalidArgumentError, "payload_size = 9437184"):
            self.publisher.publish_frame(bytes(9 << 20), capture_time_us=1, is_keyframe=True)

    def test_a_revoked_credential_is_reported(self):
        wait_until(lambda: self.publisher.get_connection_error() is None, self.publisher.get_connection_error)
        self.site.run_command("credential", "revoke", "space", "camera", "studio/0")
        wait_until(lambda: "revoked" in (self.publisher.get_connection_error() or ""), self.site.gateway.read_log)

    def test_closing_ends_the_iteration_of_another_thread_and_the_library_thread(self):
        has_started = threading.Event()
        self.viewer.set_ranking(["studio/0"])
        with ThreadPoolExecutor() as executor:
            iteration = executor.submit(lambda: [has_started.set() for _ in self.viewer])
            has_started.wait(TIMEOUT_S)
            descriptor = self.viewer.fileno()
            self.viewer.close()
            self.assertTrue(iteration.result(TIMEOUT_S))
        with self.assertRaisesRegex(ValueError, "closed"):
            self.viewer.poll_event()
        with self.assertRaises(OSError):
            select.select([descriptor], [], [], 0)
