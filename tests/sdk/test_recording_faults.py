"""Hangups, disk faults, stalls and key-frame requests during `record`, `replay` and the commands that write files."""

import itertools
import signal
import statistics
import struct
import time

from support import DEADLINE_MS, EXECUTABLE, SOURCE_DIRECTORY, SiteTestCase, run_program

import viewcast
from viewcast import tracks
from viewcast_tools.local_site import TIMEOUT_S, wait_until


def encode_record(opcode, fields):
    return struct.pack("<BQ", opcode, len(fields)) + fields


def encode_strings(*strings):
    return b"".join(struct.pack("<I", len(text)) + text for text in strings)


def write_recording(path, periods_us, duration_us):
    """Each topic has one key frame, at its start. A payload is its recorded time, as text."""
    content = b"\x89MCAP0\r\n"
    messages = []
    for channel, (topic, period_us) in enumerate(periods_us.items()):
        encoding = b"viewcast.frame.v1" if topic[-1].isdigit() else b"viewcast.track.v1"
        strings = encode_strings(topic.encode(), encoding, b"")
        content += encode_record(4, struct.pack("<HH", channel, 0) + strings)
        messages += [(time_us, channel, index) for index, time_us in enumerate(range(0, duration_us + 1, period_us))]
    for time_us, channel, index in sorted(messages):
        fields = struct.pack("<HIQQBQQ", channel, index, 1000 * time_us, 1000 * time_us, index == 0, 1, index)
        content += encode_record(5, fields + b"%d" % time_us)
    path.write_bytes(content + encode_record(15, bytes(4)))


class OutputFaultTest(SiteTestCase):
    def setUp(self):
        super().setUp()
        (self.site.directory / "frame").write_bytes(b"payload")
        self.camera = self.site.start_client("camera", "camera-0", "--input", "frame", "--format", "files", "--loop")
        self.connection = ["--gateway", self.site.address, "--credential", self.site.get_credential("viewer-lobby")]
        self.view = [*self.connection, "--stream", "studio/0"]
        (self.site.directory / "faulty").mkdir()
        self.path = self.site.directory / "faulty/take.mcap"

    def start_with_fault(self, fault, *arguments):
        shim = self.site.directory / "shim.so"
        run_program("cc", "-shared", "-fPIC", "-o", shim, SOURCE_DIRECTORY / "tests/sdk/disk_fault_shim.c")
        environment = [f"LD_PRELOAD={shim}", f"DISK_FAULT={fault}", "ASAN_OPTIONS=verify_asan_link_order=0"]
        return self.site.start_process(["env", *environment, EXECUTABLE, *arguments])

    def count_frames(self):
        return self.path.read_bytes().count(b"payload")

    def test_a_hangup_under_nohup_does_not_end_the_recording(self):
        recorder = self.site.start_process(["nohup", EXECUTABLE, "record", self.path, *self.view])
        recorder.wait_for_log("granted")
        recorder.process.send_signal(signal.SIGHUP)
        expected_count = self.count_frames() + 75
        wait_until(
            lambda: recorder.process.poll() is not None or self.count_frames() > expected_count, recorder.read_log
        )
        self.assertIsNone(recorder.process.poll())

    def test_another_hangup_is_a_failure(self):
        recorder = self.site.start_process(["env", "--default-signal", EXECUTABLE, "record", self.path, *self.view])
        recorder.wait_for_log("granted")
        recorder.process.send_signal(signal.SIGHUP)
        self.assertEqual(recorder.process.wait(TIMEOUT_S), 1)
        self.assertIn("SIGHUP", recorder.read_log())
        self.assertTrue(self.path.read_bytes().endswith(b"MCAP0\r\n"))

    def test_the_recorder_polls_while_the_disk_is_stalled(self):
        (self.site.directory / "stall").touch()
        recorder = self.start_with_fault("stall", "record", self.path, *self.view)
        recorder.wait_for_log("granted")
        time.sleep(3)  # The recorder flushes a chunk of frames each second.
        refusal_count = recorder.read_log().count("refused")
        self.camera.process.terminate()
        wait_until(lambda: recorder.read_log().count("refused") > refusal_count, recorder.read_log)
        self.assertEqual(self.count_frames(), 0)
        recorder.process.terminate()
        (self.site.directory / "stall").unlink()
        recorder.process.wait(TIMEOUT_S)
        self.assertGreater(self.count_frames(), 0)
        self.assertIn(f"recorded {self.count_frames()} frames", recorder.read_log())

    def test_a_failed_sync_fails_each_command_that_writes_a_file(self):
        for fault, *arguments in [
            ("directory_sync", "record", "faulty/1", *self.view, "--duration-s", "0.2"),
            ("file_sync", "record", "faulty/2", *self.view, "--duration-s", "0.2"),
            ("file_sync", "viewer", *self.view, "--frame-count", "1", "--output", "faulty/3"),
            ("file_sync", "audio", "receive", *self.connection, "--track=*/*", "--duration-s=0.2", "--output=faulty/4"),
            ("file_sync", "export", "take.mcap", "faulty/5", "--start-s", "1"),
        ]:
            with self.subTest(fault=fault, command=arguments[0]):
                write_recording(self.site.directory / "take.mcap", {"studio/0": 1}, 0)
                command = self.start_with_fault(fault, *arguments)
                self.assertGreater(command.process.wait(TIMEOUT_S), 0)
                self.assertIn("Input/output error", command.read_log())

    def test_an_export_that_starts_after_the_end_fails(self):
        write_recording(self.path, {"studio/0": 1}, 0)
        command = self.site.start_process([EXECUTABLE, "export", self.path, "output", "--start-s", "1"])
        self.assertEqual(command.process.wait(TIMEOUT_S), 1)
        self.assertIn("have no frame", command.read_log())


class ReplayTest(SiteTestCase):
    def setUp(self):
        super().setUp()
        self.site.run_command("credential", "issue", "space", "track", "studio/music")
        connection = [self.site.address], self.site.get_credential("viewer-lobby")
        self.viewer = self.enterContext(viewcast.Viewer(*connection))
        self.viewer.set_ranking(["studio/0"])
        self.subscriber = self.enterContext(tracks.TrackClient(*connection))
        self.subscriber.set_subscriptions(["studio/music"])
        wait_until(lambda: self.viewer.get_status().is_connected, self.site.gateway.read_log)
        self.frames, self.messages = [], []

    def start_replay(self, periods_us, *arguments):
        write_recording(self.site.directory / "take.mcap", periods_us, 60_000_000)
        camera = f"--camera=studio/0={self.site.get_credential('camera-0')}"
        self.replay = self.site.start_process(
            [EXECUTABLE, "replay", "take.mcap", "--gateway", self.site.address, camera, *arguments]
        )

    def wait_for_position(self, time_us):
        def poll_clients():
            for event in iter(self.viewer.poll_event, None):
                self.frames += getattr(event, "frames", [])
            self.messages += iter(self.subscriber.poll_message, None)
            return self.frames and int(self.frames[-1].payload) >= time_us

        wait_until(poll_clients, self.replay.read_log)

    def test_pictures_stay_in_step_with_a_track_after_a_stall_and_beside_an_unselected_stream(self):
        track = f"--track=studio/music={self.site.get_credential('track-music')}"
        self.start_replay({"studio/0": 100_000, "studio/1": 17_000, "studio/music": 25_000}, track)
        self.wait_for_position(500_000)
        self.replay.process.send_signal(signal.SIGSTOP)
        time.sleep(1)
        self.replay.process.send_signal(signal.SIGCONT)
        self.wait_for_position(4_000_000)
        message_times_us = {int(message.payload): message.capture_time_us for message in self.messages}
        self.assertEqual(len(message_times_us), 1 + (max(message_times_us) - min(message_times_us)) // 25_000)
        lags_us = [
            abs(frame.capture_time_us - message_times_us.get(int(frame.payload), 0)) for frame in self.frames[-20:]
        ]
        self.assertLess(sorted(lags_us)[5], 40_000)

    def test_a_stream_whose_rate_does_not_fit_the_ticks_keeps_its_intervals_beside_a_track(self):
        track = f"--track=studio/music={self.site.get_credential('track-music')}"
        self.start_replay({"studio/0": 42_000, "studio/music": 25_000}, track)
        self.wait_for_position(2_000_000)
        intervals_us = [
            second.capture_time_us - first.capture_time_us for first, second in itertools.pairwise(self.frames)
        ]
        self.assertAlmostEqual(statistics.median(intervals_us), 42_000, delta=2000)

    def test_a_slower_stream_keeps_its_speed_without_tracks(self):
        self.start_replay({"studio/0": 83_000})
        self.wait_for_position(4_000_000)
        speeds = [
            (int(second.payload) - int(first.payload)) / (second.capture_time_us - first.capture_time_us)
            for first, second in itertools.pairwise(self.frames)
        ]
        self.assertAlmostEqual(statistics.median(speeds), 1, delta=0.05)

    def test_a_stall_longer_than_the_deadline_does_not_end_a_take_without_tracks(self):
        self.start_replay({"studio/0": 33_333})
        self.wait_for_position(2_400_000)  # Until 2 s, a rewind would repair the loss.
        self.replay.process.send_signal(signal.SIGSTOP)
        time.sleep(DEADLINE_MS / 1000 + 0.5)
        self.replay.process.send_signal(signal.SIGCONT)
        self.wait_for_position(4_000_000)

    def test_each_track_message_keeps_its_recorded_format(self):
        content = b"\x89MCAP0\r\n"
        for channel, name in enumerate([b"cues.v1", b"cues.v2"]):
            strings = encode_strings(b"studio/music", b"viewcast.track.v1", encode_strings(b"format", name))
            content += encode_record(4, struct.pack("<HH", channel, 0) + strings)
            content += encode_record(5, struct.pack("<HIQQBQQ", channel, 0, channel, channel, 0, channel, 1) + name)
        (self.site.directory / "take.mcap").write_bytes(content)
        track = f"--track=studio/music={self.site.get_credential('track-music')}"
        self.site.start_process([EXECUTABLE, "replay", "take.mcap", "--gateway", self.site.address, track, "--loop"])
        formats = set()
        for _ in range(4):
            message = self.subscriber.wait_for_message(TIMEOUT_S)
            formats.add((message.format, message.payload))
        self.assertEqual(formats, {("cues.v1", b"cues.v1"), ("cues.v2", b"cues.v2")})

    def test_a_viewer_that_misses_the_only_key_frame_at_the_start_gets_the_take(self):
        late_viewer = self.enterContext(
            viewcast.Viewer([self.site.address], self.site.get_credential("viewer-lobby"), deadline_us=500_000)
        )
        wait_until(lambda: late_viewer.get_status().is_connected, self.site.gateway.read_log)
        self.start_replay({"studio/0": 33_333})
        self.wait_for_position(600_000)
        self.viewer, self.frames = late_viewer, []
        self.viewer.set_ranking(["studio/0"])
        self.wait_for_position(0)
        self.assertEqual(self.frames[0].payload, b"0")
