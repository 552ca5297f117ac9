"""`viewcast take` and `record` on real gateways. web/tests/take_test.ts has three sites, crashes and the page."""

import re
import subprocess
import time
import unittest

from support import DEADLINE_MS, EXECUTABLE

import viewcast
from viewcast import tracks
from viewcast_tools.local_site import TIMEOUT_S, LocalSite, wait_until

JOIN_TIMEOUT_S = 3


class TakeTest(unittest.TestCase):
    def setUp(self):
        self.start_site(DEADLINE_MS)

    def start_site(self, deadline_ms):
        limit = "uplink_limit_mbps = 10\n"
        self.site = self.enterContext(LocalSite(EXECUTABLE, deadline_ms=deadline_ms, site_configuration=limit))
        self.site.run_command("credential", "issue", "space", "track", "studio/recorder", "studio/take")

    def list_options(self, track_name):
        credentials = [self.site.get_credential(name) for name in (f"track-{track_name}", "viewer-lobby")]
        return ["--gateway", self.site.address, "--credential", credentials[0], "--viewer-credential", credentials[1]]

    def start_recorder(self):
        recorder = self.site.start_process([EXECUTABLE, "take", "recorder", "takes", *self.list_options("recorder")])
        recorder.wait_for_log("idle")
        return recorder

    def run_command(self, *arguments, publish_frames=lambda: None):
        command = self.site.start_process([EXECUTABLE, *arguments])
        wait_until(lambda: publish_frames() or command.process.poll() is not None, command.read_log)
        return command.process.returncode, command.read_log()

    def send_cue(self, *arguments, **options):
        return self.run_command("take", *arguments, *self.list_options("take"), **options)

    def create_publishers(self, count, layer_count=1):
        """Returns them, and a function that publishes one frame of each."""
        utilities = [(index + 1) / layer_count for index in range(layer_count)]
        publishers = [
            self.enterContext(
                viewcast.Publisher(
                    [self.site.address], self.site.get_credential(f"camera-{index}"), layer_utilities=utilities
                )
            )
            for index in range(count)
        ]
        layers = [viewcast.Layer(bytes(1000), is_keyframe=True)] * (layer_count - 1)

        def publish_frames():
            for publisher in publishers:
                time_us = publisher.get_time_us()
                publisher.publish_frame(bytes(100), capture_time_us=time_us, is_keyframe=True, upper_layers=layers)

        return publishers, publish_frames

    def test_a_wildcard_records_more_streams_than_a_ranking_holds_with_or_without_poses(self):
        self.site.run_command("credential", "issue", "space", "camera", *(f"studio/{index}" for index in range(2, 80)))
        publishers, publish_frames = self.create_publishers(80)
        wait_until(
            lambda: publish_frames() or all(publisher.get_status().is_connected for publisher in publishers),
            self.site.gateway.read_log,
        )
        options = ["--gateway", self.site.address, "--credential", self.site.get_credential("viewer-lobby")]
        exit_code, log = self.run_command(
            "record", "all.mcap", "--stream=*/*", "--duration-s=4", *options, publish_frames=publish_frames
        )
        self.assertEqual(exit_code, 0, log)
        self.assertEqual(len(re.findall(r"studio/\d+: [1-9]\d* frames, 0 lost", log)), 80, log)
        exit_code, log = self.run_command("record", "none.mcap", "--stream=lon/*", "--duration-s=1", *options)
        self.assertEqual(exit_code, 1, log)
        self.assertIn("lon/* has no frame: the gateway listed no such stream", log)

    def test_only_the_top_layer_is_unlimited_and_only_during_a_take(self):
        self.site.run_command("credential", "issue", "space", "site", "annex")
        self.site.run_command("credential", "issue", "space", "viewer", "annex/wall")
        (self.site.directory / "annex.toml").write_text(
            'gateway = { listen = "127.0.0.1:0", credential = "space/credentials/annex/gateway-0.pem" }\n'
            'site = { name = "annex", uplink_mbps = 10, downlink_mbps = 10 }\n'
            f"space = {{ frames_per_second = 30, deadline_ms = {DEADLINE_MS} }}\n"
            f'time = {{ source = "none" }}\npeers = [{{ addresses = ["{self.site.address}"] }}]\n'
        )
        annex = self.site.start_process([EXECUTABLE, "gateway", "annex.toml"])
        credential = self.site.directory / "space/credentials/annex/viewer-wall.pem"
        viewer = self.enterContext(viewcast.Viewer([annex.wait_for_log(r"listens on (\S+)\n")[1]], credential))
        viewer.set_ranking(["studio/0"])
        publishers, publish_frames = self.create_publishers(2, layer_count=3)

        def wait_for_limits(expected_limits):
            # The camera's own link may set a limit too, which is far above the uplink's.
            def list_limits():
                return [0 < publishers[0].get_layer_advice(index).target_bits_per_second < 3e7 for index in (1, 2)]

            wait_until(
                lambda: publish_frames() or list_limits() == expected_limits,
                lambda: str([publishers[0].get_layer_advice(index) for index in range(3)]),
            )

        self.start_recorder()
        wait_for_limits([True, True])
        self.send_cue("start", publish_frames=publish_frames)
        wait_for_limits([True, False])
        self.send_cue("stop", publish_frames=publish_frames)
        wait_for_limits([True, True])

    def test_start_waits_for_the_key_frame_of_an_upper_layer(self):
        # The recorder holds a frame that lacks a layer for one deadline.
        self.start_site(deadline_ms=500)
        publisher = self.create_publishers(1, layer_count=2)[0][0]
        other_publisher = self.enterContext(
            viewcast.Publisher([self.site.address], self.site.get_credential("camera-1"))
        )

        def publish_frames():
            time_us, layer = publisher.get_time_us(), viewcast.Layer(b"upper", is_keyframe=False)
            publisher.publish_frame(b"base", capture_time_us=time_us, is_keyframe=True, upper_layers=[layer])
            other_publisher.publish_frame(b"base", capture_time_us=time_us, is_keyframe=True)

        self.start_recorder()
        start_time_s = time.monotonic()
        self.send_cue("start", publish_frames=publish_frames)
        # The upper layer never has a key frame, so the recorder uses all of its time to join.
        self.assertGreater(time.monotonic() - start_time_s, JOIN_TIMEOUT_S)

    def test_a_recorder_reports_a_file_that_it_cannot_create_and_records_the_next_take(self):
        _, publish_frames = self.create_publishers(2)
        recorder = self.start_recorder()
        (self.site.directory / "takes/on-air").write_text("")
        exit_code, log = self.send_cue("start", "first", publish_frames=publish_frames)
        self.assertEqual(exit_code, 1, log)
        self.assertRegex(log, r"studio: failed \S+-first; .*on-air")
        (self.site.directory / "takes/on-air").unlink()
        exit_code, log = self.send_cue("start", "second", publish_frames=publish_frames)
        self.assertEqual(exit_code, 0, log)

        recorder.process.terminate()
        wait_until(lambda: publish_frames() or recorder.process.poll() is not None, recorder.read_log)
        directories = list((self.site.directory / "takes/on-air").iterdir())
        exit_code, log = self.run_command("take", "merge", *directories, "--output", "take.mcap")
        self.assertEqual(exit_code, 1, log)
        self.assertIn("(its recorder was stopped)", log)

    def test_a_late_recorder_has_the_messages_since_the_cue_or_a_gap(self):
        self.site.run_command("credential", "issue", "space", "track", "studio/cues", "studio/marks")
        _, publish_frames = self.create_publishers(2)
        recorder = self.start_recorder()
        cues, marks = (
            self.enterContext(tracks.TrackClient([self.site.address], self.site.get_credential(f"track-{name}")))
            for name in ("cues", "marks")
        )
        wait_until(
            lambda: publish_frames() or not (cues.get_connection_error() or marks.get_connection_error()),
            self.site.gateway.read_log,
        )
        cue_time_us = cues.get_time_us()
        marks.publish_message(b"first mark")
        wait_until(lambda: publish_frames() or cues.get_time_us() > cue_time_us + 500_000, recorder.read_log)
        cues.publish_message(b'{"take": "late"}', capture_time_us=cue_time_us)
        wait_until(lambda: publish_frames() or "recording late" in recorder.read_log(), recorder.read_log)
        self.send_cue("stop", publish_frames=publish_frames)
        _, log = self.run_command("take", "merge", "takes/on-air/late", "--output", "take.mcap")
        has_mark = b"first mark" in (self.site.directory / "take.mcap").read_bytes()
        self.assertTrue(has_mark or "no part covers the start" in log, log)

    def test_a_recorder_reports_the_take_that_its_predecessor_left_unfinished(self):
        _, publish_frames = self.create_publishers(2)
        recorder = self.start_recorder()
        self.send_cue("start", "first", publish_frames=publish_frames)
        recorder.process.kill()
        recorder.process.wait()
        # The successor does not resume the take, as after a long time.
        (self.site.directory / "takes/studio.take-state.json").unlink(missing_ok=True)
        self.start_recorder()
        exit_code, log = self.send_cue("stop", publish_frames=publish_frames)
        self.assertEqual(exit_code, 1, log)
        self.assertRegex(log, r"studio: .*-first")

    def test_bad_commands_name_their_cause(self):
        for arguments, exit_code, message in [
            (["start", "a/b", *self.list_options("take")], 2, 'label is "a/b"'),
            (["start", *self.list_options("recorder")], 2, "expected track studio/take"),
            (["recorder", "takes", *self.list_options("take")], 2, "expected track studio/recorder"),
            (["recorder", "gateway.toml", *self.list_options("recorder")], 2, "gateway.toml: "),
            (["status", *self.list_options("take")], 1, "no site runs a recorder"),
        ]:
            command = [EXECUTABLE, "take", *arguments]
            result = subprocess.run(
                command, cwd=self.site.directory, capture_output=True, text=True, timeout=TIMEOUT_S, check=False
            )
            self.assertEqual(result.returncode, exit_code, result.stderr)
            self.assertIn(message, result.stdout + result.stderr)
