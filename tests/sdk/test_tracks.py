"""Audio and data tracks against a real gateway: the Python binding, the audio commands, and record and replay."""

import array
import cmath
import math
import os
import socket
import subprocess
import sys
import threading
import time

from support import DEADLINE_MS, EXECUTABLE, SiteTestCase, run_program

import viewcast
from viewcast import tracks
from viewcast_tools.local_site import TIMEOUT_S, wait_until

SAMPLES_PER_SECOND = 48_000
AMPLITUDE = 8000


def measure_amplitude(path, frequency_hz):
    """Of the last 100 ms of a mono file."""
    data = path.read_bytes()
    samples = array.array("h", data[: len(data) // 2 * 2])[-SAMPLES_PER_SECOND // 10 :]
    step = 2j * math.pi * frequency_hz / SAMPLES_PER_SECOND
    return 20 * abs(sum(sample * cmath.exp(step * index) for index, sample in enumerate(samples))) / SAMPLES_PER_SECOND


class TrackTest(SiteTestCase):
    def setUp(self):
        super().setUp()
        self.site.run_command("credential", "issue", "space", "track", "studio/music", "studio/copy", "studio/dancers")
        self.subscriber = self.create_client("viewer-lobby")

    def create_client(self, credential, **options):
        return self.enterContext(
            tracks.TrackClient([self.site.address], self.site.get_credential(credential), **options)
        )

    def get_connection(self, credential):
        return ["--gateway", self.site.address, "--credential", self.site.get_credential(credential)]

    def start_tone(self, *options):
        period = [round(AMPLITUDE * math.sin(2 * math.pi * index / 120)) for index in range(120)]
        (self.site.directory / "tone").write_bytes(array.array("h", period).tobytes() * 400 * TIMEOUT_S)
        arguments = [*self.get_connection("track-music"), "--input", "tone", "--channels", "1", *options]
        return self.site.start_process([EXECUTABLE, "audio", "send", *arguments])

    def wait_for_tone(self, *arguments):
        path = self.site.directory / "received"
        path.write_bytes(b"")
        arguments = [*self.get_connection("viewer-lobby"), "--output", path, "--channels", "1", *arguments]
        receiver = self.site.start_process([EXECUTABLE, "audio", "receive", *arguments])
        wait_until(lambda: abs(measure_amplitude(path, 400) - AMPLITUDE) < AMPLITUDE / 10, receiver.read_log)

    def test_closing_ends_the_iteration(self):
        messages = iter(self.subscriber)
        threading.Timer(0.1, self.subscriber.close).start()
        self.assertEqual(list(messages), [])

    def test_messages_of_every_size_arrive_in_order_with_their_capture_times(self):
        publisher = self.create_client("track-music", payload_format="json", bits_per_second=1_000_000)
        self.subscriber.set_subscriptions(["*/MUSIC"])
        wait_until(lambda: publisher.publish_message(b"ping") or self.subscriber.poll_message(), lambda: "no message")
        payloads = [bytes(index % 251 for index in range(size)) for size in (0, 1, 832, 833, 8192)]
        capture_time_us = publisher.get_time_us()
        for payload in payloads:
            publisher.publish_message(payload, capture_time_us=capture_time_us)
        messages = []
        while len(messages) < len(payloads):
            if (message := self.subscriber.wait_for_message(TIMEOUT_S)).payload != b"ping":
                messages.append(message)
        self.assertEqual([message.payload for message in messages], payloads)
        self.assertEqual((message.track, message.format), ("studio/music", "json"))
        self.assertLessEqual(abs(message.capture_time_us - capture_time_us), message.capture_time_error_us)
        expected = tracks.TrackInfo("studio/music", "json", 1_000_000, 50, "available", 0)
        self.assertEqual(self.subscriber.list_tracks(), [expected])
        self.assertEqual(self.subscriber.list_unreachable_sites(), [])
        self.assertIsNone(self.subscriber.get_space_clock())
        self.assertIn(
            "studio/music: available", run_program(EXECUTABLE, "tracks", *self.get_connection("viewer-lobby")).stdout
        )

    def test_a_reliable_subscription_delivers_late_messages_and_states_its_progress(self):
        self.subscriber.set_reliable_subscriptions(["studio/music"])
        publisher = self.create_client("track-music")
        start_time_us = publisher.get_time_us()
        publisher.publish_message(b"unpolled")
        wait_until(lambda: [info.pending_message_count for info in self.subscriber.list_tracks() or []] == [1], str)
        time.sleep(DEADLINE_MS / 1000)
        message = self.subscriber.poll_message()
        self.assertEqual((message.payload, message.sequence, message.gap), (b"unpolled", 1, None))
        self.assertEqual((message.is_late, message.is_deadline_verified), (True, False))
        wait_until(lambda: self.subscriber.list_tracks()[0].complete_time_us > start_time_us + 400_000, str)
        self.assertEqual(self.subscriber.list_tracks()[0].pending_message_count, 0)

    def test_credentials_and_arguments_are_checked(self):
        publisher = self.create_client("track-music")
        for call, message in [
            (lambda: self.subscriber.publish_message(b""), "needs a track's credential"),
            (lambda: publisher.set_subscriptions(["*/*"]), "needs a viewer's credential"),
            (lambda: self.create_client("camera-0"), "needs a track's credential"),
            (lambda: self.create_client("track-copy", messages_per_second=501), "messages_per_second = 501"),
            (lambda: self.subscriber.set_subscriptions(["music"]), "SITE/NAME"),
            (lambda: publisher.publish_message(bytes(8193)), "8192"),
            (lambda: publisher.publish_message(b"", capture_time_us=1 << 62), "capture_time_us"),
        ]:
            with self.subTest(message):
                self.assertRaisesRegex(viewcast.Error, message, call)

    def bind_silent_address(self):
        silent_socket = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        silent_socket.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{silent_socket.getsockname()[1]}"

    def test_closing_a_publisher_without_a_gateway_ends(self):
        start_time_s = time.monotonic()
        with (
            self.assertRaisesRegex(viewcast.Error, "no gateway has acknowledged the last 1 of 1 messages"),
            tracks.TrackClient([self.bind_silent_address()], self.site.get_credential("track-music")) as publisher,
        ):
            publisher.publish_message(b"go")
        self.assertTrue(2.9 < time.monotonic() - start_time_s < TIMEOUT_S)
        self.assertRaisesRegex(ValueError, "is closed", publisher.get_time_us)

    def test_a_script_that_never_closes_its_publisher_delivers_its_message_or_reports_the_loss(self):
        script = (
            "import sys, viewcast.tracks as t; c = t.TrackClient(sys.argv[2:], sys.argv[1]); c.publish_message(b'go')"
        )
        command = [sys.executable, "-c", script, self.site.get_credential("track-music")]
        self.subscriber.set_reliable_subscriptions(["studio/music"])
        wait_until(lambda: self.subscriber.list_tracks() is not None, str)
        self.assertEqual(run_program(*command, self.site.address).stderr, "")
        self.assertEqual(wait_until(self.subscriber.poll_message, str).payload, b"go")
        self.assertIn("no gateway has acknowledged", run_program(*command, self.bind_silent_address()).stderr)

    def test_closing_in_an_exit_handler_that_precedes_the_client_reports_the_loss(self):
        script = (
            "import atexit, sys, viewcast.tracks as t; atexit.register(lambda: (c.publish_message(b'go'), c.close()));"
            "c = t.TrackClient(sys.argv[2:], sys.argv[1])"
        )
        command = [sys.executable, "-c", script, self.site.get_credential("track-music"), self.bind_silent_address()]
        self.assertIn("no gateway has acknowledged", run_program(*command).stderr)

    def test_live_audio_that_reaches_no_gateway_fails(self):
        connection = ["--gateway", self.bind_silent_address(), "--credential", self.site.get_credential("track-music")]
        command = [EXECUTABLE, "audio", "send", *connection, "--max-capture-delay-ms", "200", "--channels", "1"]
        sender = self.site.start_process(command, stdin=subprocess.PIPE)

        def write_samples():
            os.write(sender.process.stdin.fileno(), bytes(1920))
            return "track-music.pem at " in sender.read_log()  # It reports its connection when it publishes.

        with sender.process.stdin:
            wait_until(write_samples, sender.read_log)
        self.assertEqual(sender.process.wait(TIMEOUT_S), 1, sender.read_log())
        self.assertIn("no gateway has acknowledged", sender.read_log())

    def test_exceeding_the_declared_rate_is_an_error(self):
        publisher = self.create_client("track-music", bits_per_second=100, messages_per_second=1)
        publisher.publish_message(bytes(8000))
        self.assertRaisesRegex(tracks.LimitError, "exceeds its bits_per_second = 100 ", publisher.publish_message, b"")

    def test_each_declared_rate_is_enforced_by_itself(self):
        for name, rates, size in [("music", (2_000_000, 1), 0), ("copy", (100, 500), 100)]:
            publisher = self.create_client(f"track-{name}", bits_per_second=rates[0], messages_per_second=rates[1])
            with self.subTest(name), self.assertRaises(tracks.LimitError):
                for _ in range(20):
                    publisher.publish_message(bytes(size))

    def test_audio_declares_the_rate_of_its_rounded_packets(self):
        self.subscriber.set_subscriptions(["studio/music"])
        self.start_tone("--kbps", "20", "--packet-ms", "5")
        message = self.subscriber.wait_for_message(TIMEOUT_S)
        self.assertEqual(len(message.payload), 13)
        arguments = ["record", "take.mcap", "--track", "studio/music", "--duration-s", "2"]
        self.site.start_process([EXECUTABLE, *arguments, *self.get_connection("viewer-lobby")]).process.wait(TIMEOUT_S)
        recording = (self.site.directory / "take.mcap").read_bytes()
        self.assertRegex(recording, b"bits_per_second....%d" % (8 * 13 * 201))

    def test_a_replaced_publisher_says_so(self):
        older = self.create_client("track-music")
        wait_until(lambda: older.get_connection_error() is None, older.get_connection_error)
        self.create_client("track-music")
        wait_until(lambda: "replaced" in str(older.get_connection_error()), older.get_connection_error)

    def test_another_thread_cannot_overtake_a_default_capture_time(self):
        publisher = self.create_client("track-music")
        thread = threading.Thread(target=publisher.publish_message, args=[b"second"])

        def get_time_before_other_thread():
            del publisher.get_time_us
            time_us = publisher.get_time_us() - 1
            thread.start()
            thread.join(0.2)
            return time_us

        publisher.get_time_us = get_time_before_other_thread
        publisher.publish_message(b"first")
        thread.join(TIMEOUT_S)
        self.assertFalse(thread.is_alive())

    def test_a_rejected_message_leaves_no_gap_in_the_sequence(self):
        publisher = self.create_client("track-music", bits_per_second=32_000, messages_per_second=100)
        self.subscriber.set_subscriptions(["studio/music"])
        wait_until(lambda: publisher.publish_message(b"") or self.subscriber.poll_message(), lambda: "no message")
        accepted_count = 0
        while accepted_count < 3:
            try:
                publisher.publish_message(bytes(8000))
                accepted_count += 1
            except tracks.LimitError:
                time.sleep(0.02)
        sequences = []
        while len(sequences) < accepted_count:
            if (message := self.subscriber.wait_for_message(TIMEOUT_S)).payload:
                sequences.append(message.sequence)
        self.assertEqual(sequences[-1] - sequences[0], 2)

    def test_exceeding_the_share_of_the_uplink_is_an_error(self):
        names = ("track-music", "track-copy", "track-dancers")
        publishers = [self.create_client(name, bits_per_second=2_000_000) for name in names]
        with self.assertRaisesRegex(tracks.LimitError, "of the 10000 kbit/s that the uplink reserves"):
            wait_until(lambda: publishers[2].publish_message(b""), lambda: "no error")

    def test_every_pose_ranker_follows_live_dancers(self):
        publisher = self.create_client("track-dancers")
        for ranker in ("coverage", "contribution"):
            credential = self.site.get_credential("viewer-lobby")
            with self.subTest(ranker), viewcast.Viewer([self.site.address], credential, ranker=ranker) as viewer:
                viewer.set_pose(viewcast.Pose(position=(1.5, 1, 0)), fov_radians=1, max_stream_count=2)
                self.move_dancer(publisher, viewer, (0, 0, 0.25))
                self.assertIsNone(viewer.poll_event())
                self.move_dancer(publisher, viewer, (1.5, 0, -2))
                self.assertCountEqual(viewer.poll_event().ranking, ["studio/0", "studio/1"])

    def move_dancer(self, publisher, viewer, position):
        def has_moved():
            time.sleep(0.02)
            publisher.publish_message(tracks.encode_dancer_positions([position]))
            return [site.dancer_positions for site in viewer.get_layout()] == [[position]]

        wait_until(has_moved, lambda: str(viewer.get_layout()))

    def test_audio_survives_recording_and_replay_beside_a_camera(self):
        (self.site.directory / "frame").write_bytes(b"frame")
        camera = self.site.start_client("camera", "camera-0", "--input", "frame", "--format", "files", "--loop")
        sender = self.start_tone()
        self.wait_for_tone("--track", "*/*")
        recorder = ["record", "take.mcap", *self.get_connection("viewer-lobby"), "--duration-s", "3"]
        log = run_program(
            EXECUTABLE, *recorder, "--stream", "studio/0", "--track", "*/*", cwd=self.site.directory
        ).stderr
        self.assertRegex(log, r"studio/music: \d+ messages")
        for process in (camera, sender):
            process.stop_process()
        listing = run_program(EXECUTABLE, "replay", self.site.directory / "take.mcap").stdout
        self.assertIn('studio/music: track of format "opus"', listing)

        arguments = ["--track", f"studio/music={self.site.get_credential('track-copy')}", "--loop"]
        arguments += ["--camera", f"studio/0={self.site.get_credential('camera-1')}"]
        self.site.start_process([EXECUTABLE, "replay", "take.mcap", "--gateway", self.site.address, *arguments])
        self.wait_for_tone("--track", "studio/copy", "--delay-ms", "500")
        run_program(
            EXECUTABLE, "viewer", *self.get_connection("viewer-lobby"), "--stream", "studio/1", "--frame-count", "3"
        )

    def test_live_input_is_audible_and_an_excluded_track_is_not(self):
        self.start_tone()
        source = "-v error -re -f lavfi -i aevalsrc=0.244*sin(800*PI*t):s=48000 -f s16le -"
        microphone = self.site.start_process(["ffmpeg", "-nostdin", *source.split()], stdout=subprocess.PIPE)
        arguments = [
            *self.get_connection("track-copy"),
            "--max-capture-delay-ms",
            "200",
            "--channels",
            "1",
            "--packet-ms",
            "10",
        ]
        self.site.start_process([EXECUTABLE, "audio", "send", *arguments], stdin=microphone.process.stdout)
        self.wait_for_tone("--track", "*/copy")
        path = self.site.directory / "silence"
        arguments = [
            "--track",
            "*/*",
            "--exclude",
            "studio/music",
            "Studio/Copy",
            "--output",
            path,
            "--duration-s",
            "1",
        ]
        run_program(EXECUTABLE, "audio", "receive", *self.get_connection("viewer-lobby"), *arguments)
        self.assertEqual(set(path.read_bytes()), {0})

    def test_containers_are_refused_and_other_sample_formats_get_a_warning(self):
        for output_format in ["webm", "aiff", "adts", "mp3 -id3v2_version 0", "ac3", "s16be", "s24le", "f32le"]:
            with self.subTest(output_format):
                options = f"-y -f lavfi -i aevalsrc=0.1*sin(2777*t):d=1:s=48000 -ac 2 -f {output_format} input"
                run_program("ffmpeg", *options.split(), cwd=self.site.directory)
                arguments = ["audio", "send", "--input", "input", *self.get_connection("track-music")]
                command = self.site.start_process([EXECUTABLE, *arguments])
                is_container = output_format in ("webm", "aiff")
                self.assertEqual(command.process.wait(TIMEOUT_S), 2 if is_container else 0, command.read_log())
                self.assertIn("expected raw samples" if is_container else "full-scale noise", command.read_log())

    def test_commands_report_bad_input(self):
        (self.site.directory / "music.wav").write_bytes(b"RIFF" + bytes(4000))
        for credential, arguments, exit_code, message in [
            ("track-music", ["audio", "send", "--input", "music.wav"], 2, "expected raw samples"),
            ("track-music", ["audio", "receive", "--track", "*/*"], 2, "needs a viewer's credential"),
            ("viewer-lobby", ["record", "take.mcap", "--track", "*/voice", "--duration-s", "0.2"], 1, "has no message"),
        ]:
            with self.subTest(message):
                command = self.site.start_process([EXECUTABLE, *arguments, *self.get_connection(credential)])
                self.assertEqual(command.process.wait(TIMEOUT_S), exit_code)
                self.assertIn(message, command.read_log())
