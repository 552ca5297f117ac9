"""`viewcast camera --input` and `viewcast viewer` against a real gateway, with ffmpeg at both ends."""

import os
import socket
import struct
import subprocess
import time

from support import EXECUTABLE, SiteTestCase, hash_pictures, run_program

import viewcast
from viewcast_tools.local_site import TIMEOUT_S, LocalSite, wait_until

HEADER = struct.Struct("<IBBH")
# Parameter sets only at the start, as some hardware encoders write them, and 3 slices per picture.
ENCODER_OPTIONS = "-c:v libx264 -pix_fmt yuv420p -tune zerolatency -g 5 -x264-params slices=3 -flags +global_header"
# Paces a generated source, and dates its pictures on CLOCK_REALTIME.
LIVE_FILTERS = "realtime,settb=AVTB,setpts=RTCSTART+PTS"
LIVE_OPTIONS = f"-fps_mode passthrough -enc_time_base 1:1000 {ENCODER_OPTIONS}"


def parse_frames(data):
    frames = []
    while len(data) >= HEADER.size and len(data) >= (end := HEADER.size + HEADER.unpack_from(data)[0]):
        frames.append((data[HEADER.size : end], bool(HEADER.unpack_from(data)[2])))
        data = data[end:]
    return frames


class CommandTest(SiteTestCase):
    def encode_video(self, name, source):
        container, path = self.site.directory / f"{name}.mp4", self.site.directory / f"{name}.h264"
        run_program("ffmpeg", "-f", "lavfi", "-i", source, "-frames:v", "40", *ENCODER_OPTIONS.split(), container)
        stream = subprocess.check_output(["ffmpeg", "-v", "error", "-i", container, *["-c", "copy", "-f", "h264", "-"]])
        units = stream.split(b"\0\0\1")[1:]
        first_index = next(index for index, unit in enumerate(units) if unit[0] & 0x1F == 5)
        units = units[:first_index] + [unit for unit in units[first_index:] if unit[0] & 0x1F not in (7, 8)]
        path.write_bytes(b"".join(b"\0\0\1" + unit for unit in units))
        return path

    def start_viewer(self, *arguments, **options):
        self.output_path = self.site.directory / "output"
        self.output_path.touch()
        arguments = ("--format", "framed", "--output", self.output_path, *arguments)
        return self.site.start_client("viewer", "viewer-lobby", *arguments, **options)

    def read_frames(self):
        return parse_frames(self.output_path.read_bytes())

    def wait_for_frames(self, viewer, source, frame_count):
        """Waits for further frames whose last two slices occur in `source`."""
        start = len(self.read_frames())

        def count_frames():
            slices = [payload.split(b"\0\0\0\1")[-2:] for payload, _ in self.read_frames()[start:]]
            return sum(first in source and second in source for first, second in slices)

        wait_until(lambda: count_frames() >= frame_count, viewer.read_log)

    def test_ffmpeg_decodes_what_a_viewer_receives_across_view_changes(self):
        sources = [self.encode_video("a", "testsrc2=size=320x240"), self.encode_video("b", "mandelbrot=size=256x144")]
        camera_indices = {digest: index for index, path in enumerate(sources) for digest in hash_pictures(path)}
        self.assertEqual(len(camera_indices), 80)
        # Camera 0 loops over a file, and camera 1 reads a pipe that never ends.
        self.site.start_client("camera", "camera-0", "--input", sources[0], "--loop")
        repeater = self.site.start_process(
            ["sh", "-c", 'while cat "$0"; do :; done', sources[1]], stdout=subprocess.PIPE
        )
        self.site.start_client("camera", "camera-1", "--input", "-", "--playback", stdin=repeater.process.stdout)
        viewer = self.start_viewer("--rankings-from-stdin", stdin=subprocess.PIPE, bufsize=0)

        for index in (0, 1, 0):
            viewer.process.stdin.write(f"studio/{index}\r\n".encode())
            self.wait_for_frames(viewer, sources[index].read_bytes(), 12)
        viewer.stop_process()

        frames = self.read_frames()
        received_path = self.site.directory / "received.h264"
        received_path.write_bytes(b"".join(payload for payload, _ in frames))
        # A picture that differs from the source's in any bit is a KeyError.
        cameras = [camera_indices[digest] for digest in hash_pictures(received_path)]
        self.assertEqual(len(cameras), len(frames))
        self.assertRegex("".join(map(str, cameras)), "^0{12,}1{12,}0{12,}$")

    def test_a_live_flv_pipe_at_twice_the_rate_of_the_space_stays_decodable(self):
        self.start_live_camera(60, "")
        path = self.site.directory / "received.h264"
        viewer = self.site.start_client(
            "viewer", "viewer-lobby", "--stream", "studio/0", "--output", path, "--frame-count", "20"
        )
        self.assertEqual(viewer.process.wait(TIMEOUT_S), 0)
        self.assertEqual(len(hash_pictures(path)), 20)

    def start_live_camera(self, frames_per_second, extra_options):
        source = f"-nostdin -v error -copyts -f lavfi -i testsrc2=size=160x120:rate={frames_per_second},{LIVE_FILTERS}"
        options = f"{source} {LIVE_OPTIONS} {extra_options} -f flv -"
        encoder = self.site.start_process(["ffmpeg", *options.split()], stdout=subprocess.PIPE)
        arguments = ["--input", "-", "--live", "--format", "flv", "--timestamp-clock", "realtime"]
        return self.site.start_client("camera", "camera-0", *arguments, stdin=encoder.process.stdout)

    def test_a_live_pipe_at_twice_the_rate_of_the_space_keeps_its_speed_and_every_frame(self):
        camera = self.start_live_camera(60, "")
        viewer = self.enterContext(viewcast.Viewer([self.site.address], self.site.get_credential("viewer-lobby")))
        viewer.set_ranking(["studio/0"])
        frames = []

        def has_exact_second():
            for event in iter(viewer.poll_event, None):
                frames.extend(getattr(event, "frames", []))
            duration_us = (
                frames[-1].source_capture_time_us - frames[-61].source_capture_time_us if len(frames) > 60 else 0
            )
            return abs(duration_us - 1_000_000) < 8000

        wait_until(has_exact_second, camera.read_log)

    def test_intra_refresh_and_b_frames_are_named_with_their_remedies(self):
        for options, remedy in [("-g 30 -intra-refresh 1", "intra-refresh=0"), ("-bf 2", "-bf 0")]:
            camera = self.start_live_camera(30, options)
            camera.wait_for_log(remedy)
            self.assertNotIn("ffmpeg: -g", camera.read_log())

    def test_files_and_framed_input_arrive_unchanged(self):
        payloads = [b"first", bytes(range(256)) * 1000]
        paths = [self.site.directory / f"{index}.bin" for index in range(2)]
        for path, payload in zip(paths, payloads, strict=True):
            path.write_bytes(payload)
        self.site.start_client("camera", "camera-0", "--format", "FILES", "--loop", "--input", *paths)
        first_viewer = self.start_viewer("--stream", "studio/0")
        wait_until(lambda: len(set(self.read_frames())) >= 2, first_viewer.read_log)
        first_viewer.stop_process()
        frames = self.read_frames()
        self.assertEqual(set(frames), {(payload, True) for payload in payloads})

        paths[0].write_bytes(HEADER.pack(3, 1, 1, 0) + b"key" + HEADER.pack(5, 1, 0, 0) + b"delta")
        self.site.start_client("camera", "camera-1", "--format", "framed", "--loop", "--input", paths[0])
        self.output_path.unlink()
        second_viewer = self.start_viewer("--stream", "studio/1")
        wait_until(lambda: len(set(self.read_frames())) >= 2, second_viewer.read_log)
        self.assertEqual(set(self.read_frames()), {(b"key", True), (b"delta", False)})

    def test_a_second_encoder_is_the_preview_of_a_free_running_camera(self):
        os.mkfifo(self.site.directory / "preview")
        output = f"{LIVE_OPTIONS} -f flv"
        options = (
            f"-nostdin -y -v error -copyts -f lavfi -i testsrc2=size=320x240:rate=30,{LIVE_FILTERS} "
            f"{output} - -s 80x60 {output} preview"
        )
        encoder = self.site.start_process(["ffmpeg", *options.split()], stdout=subprocess.PIPE)
        arguments = [
            "--input",
            "-",
            "--preview",
            "preview",
            "--free-running",
            "--format",
            "flv",
            "--timestamp-clock",
            "realtime",
        ]
        self.site.start_client("camera", "camera-0", *arguments, stdin=encoder.process.stdout)
        path = self.site.directory / "received.h264"
        for extra_arguments, width in [([], "320"), (["--max-layers", "1"], "80")]:
            arguments = ["--stream", "studio/0", "--output", path, "--frame-count", "12", *extra_arguments]
            viewer = self.site.start_client("viewer", "viewer-lobby", *arguments)
            self.assertEqual(viewer.process.wait(TIMEOUT_S), 0)
            self.assertEqual(len(hash_pictures(path)), 12)
            widths = run_program("ffprobe", "-show_entries", "frame=width", "-of", "default=nw=1:nk=1", path).stdout
            self.assertEqual({line for line in widths.splitlines() if line.isdigit()}, {width})

    def test_a_free_running_camera_publishes_its_own_capture_times_and_layers(self):
        arguments = ["--input", "-", "--format", "framed", "--free-running", "--layer-utilities", "0.4", "1"]
        camera = self.site.start_client("camera", "camera-0", *arguments, stdin=subprocess.PIPE, bufsize=0)
        arguments = ["--stream", "studio/0", "--output", "output", "--format", "layered", "--frame-count", "5"]
        viewer = self.site.start_client("viewer", "viewer-lobby", *arguments, "--sync-scope", "site")
        frame = struct.Struct("<" + 2 * "IBBHqq")

        def write_frame():
            time_us = time.monotonic_ns() // 1000 - 200_000
            camera.process.stdin.write(frame.pack(8, 2, 1, 1, time_us, time_us, 8, 2, 1, 0, time_us, -time_us))
            return viewer.process.poll() == 0

        wait_until(write_frame, viewer.read_log)
        frames = list(frame.iter_unpack((self.site.directory / "output").read_bytes()))
        self.assertEqual(len(frames), 5)
        for fields in frames:
            self.assertAlmostEqual(fields[4], fields[5], delta=100_000)
            self.assertEqual(fields[11], -fields[5])
        self.assertIn("timing: ", viewer.read_log())

    def test_a_replaced_camera_exits_and_says_why(self):
        arguments = ["--format", "files", "--loop", "--input", "gateway.toml"]
        camera = self.site.start_client("camera", "camera-0", *arguments)
        camera.wait_for_log(": connected")
        self.site.start_client("camera", "camera-0", *arguments)
        self.assertEqual(camera.process.wait(TIMEOUT_S), 1)
        self.assertIn("has replaced this one", camera.read_log())

    def test_a_recording_that_lacks_a_stream_exits_with_code_1(self):
        arguments = ["take.mcap", "--duration-s", "0.2", "--stream", "studio/1"]
        recorder = self.site.start_client("record", "viewer-lobby", *arguments)
        self.assertEqual(recorder.process.wait(TIMEOUT_S), 1)
        self.assertIn("take.mcap is incomplete: studio/1 has no frame", recorder.read_log())

    def test_a_recording_spells_a_site_as_the_space_does(self):
        (self.site.directory / "frame").write_bytes(b"payload")
        self.site.start_client("camera", "camera-0", "--input", "frame", "--format", "files", "--loop")
        recorder = self.site.start_client("record", "viewer-lobby", "take.mcap", "--stream", "STUDIO/0")
        path = self.site.directory / "take.mcap"
        wait_until(lambda: path.exists() and b"payload" in path.read_bytes(), recorder.read_log)
        self.assertIn(b"studio/0", path.read_bytes())

    def test_output_that_cannot_be_written_exits_with_code_1(self):
        for redirection in (">/dev/full", ">&-"):
            command = self.site.start_process(["sh", "-c", f'exec "$0" --version {redirection}', EXECUTABLE])
            self.assertEqual(command.process.wait(TIMEOUT_S), 1)
            self.assertIn("standard output cannot be written", command.read_log())

    def test_a_camera_exits_at_the_end_of_its_input(self):
        camera = self.site.start_client("camera", "camera-0", "--input", self.encode_video("a", "testsrc2"))
        self.assertEqual(camera.process.wait(TIMEOUT_S), 0)
        self.assertIn("published 40 frames, skipped 0", camera.read_log())

    def test_bad_input_exits_with_a_message_that_names_it(self):
        self.encode_video("a", "testsrc2")
        (self.site.directory / "empty").touch()
        for arguments, message in [
            (["camera", "camera-0", "--input", "a.mp4"], "a.mp4: the input is MP4, not H.264 Annex B"),
            (["camera", "camera-0", "--input", "absent"], "absent: cannot open"),
            (["camera", "camera-0", "--input", "empty", "--format", "framed", "--loop"], "empty: the input has no key"),
            (["camera", "camera-0", "--input", "a.h264", "--live"], "a.h264: --live needs a pipe"),
            (["camera", "viewer-lobby", "--input", "a.h264"], "needs a camera's credential"),
            (["viewer", "viewer-lobby", "--stream", "studio"], "--stream: "),
            (["viewer", "viewer-lobby"], "viewer needs --stream"),
        ]:
            with self.subTest(message):
                client = self.site.start_client(*arguments)
                self.assertEqual(client.process.wait(TIMEOUT_S), 2)
                self.assertIn(message, client.read_log())

    def test_a_usage_error_exits_with_code_2_and_names_the_cause(self):
        for arguments, message in [
            ([], "Subcommands:"),
            (["gatway", "gateway.toml"], 'unknown subcommand "gatway"'),
            (["gateway"], "file is required"),
            (["gateway", "gateway.toml", "--verbose"], "--verbose"),
        ]:
            with self.subTest(message):
                command = self.site.start_process([EXECUTABLE, *arguments])
                self.assertEqual(command.process.wait(TIMEOUT_S), 2)
                self.assertIn(message, command.read_log())

    def test_status_says_what_to_check_if_nothing_listens(self):
        closed_socket = self.enterContext(socket.socket())
        closed_socket.bind(("127.0.0.1", 0))
        command = self.site.start_process([EXECUTABLE, "status", f"127.0.0.1:{closed_socket.getsockname()[1]}"])
        self.assertEqual(command.process.wait(TIMEOUT_S), 1)
        self.assertRegex(command.read_log(), "Connection refused.*http.listen")

    def test_clients_say_why_they_are_not_connected(self):
        self.site.run_command("credential", "revoke", "space", "camera", "studio/0")
        camera = self.site.start_client("camera", "camera-0", "--format", "files", "--loop", "--input", "gateway.toml")
        camera.wait_for_log("refuses this credential")

        self.site.run_command("credential", "issue", "space", "viewer", "elsewhere/lobby")
        visitor = self.site.start_client("viewer", "../elsewhere/viewer-lobby", "--stream", "studio/0")
        visitor.wait_for_log("not a gateway of this credential's site")

        other_site = self.enterContext(LocalSite(EXECUTABLE))
        other_site.address = self.site.address
        other_site.start_client("viewer", "viewer-lobby", "--stream", "studio/0").wait_for_log("another space")

        self.site.address = self.bind_silent_socket()
        viewer = self.site.start_client("viewer", "viewer-lobby", "--stream", "studio/0", "--timeout-s", "0.2")
        self.assertEqual(viewer.process.wait(TIMEOUT_S), 1)
        self.assertIn("no gateway answers", viewer.read_log())

    def test_a_gateway_says_why_it_has_no_session_with_a_peer(self):
        silent_address = self.bind_silent_socket()
        peers = f'[[peers]]\naddresses = ["{silent_address}", "{self.site.address}"]\n'
        gateway = self.enterContext(LocalSite(EXECUTABLE, extra_configuration=peers)).gateway
        gateway.wait_for_log(f"{self.site.address}: its credential is foreign")
        gateway.wait_for_log(f"{silent_address}: it does not answer")

    def bind_silent_socket(self):
        silent_socket = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        silent_socket.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{silent_socket.getsockname()[1]}"
