"""The capture times of live pipes, with the recipes of docs/video.md and docs/audio.md on a real gateway."""

import array
import fcntl
import math
import os
import re
import signal
import struct
import subprocess
import threading
import time
from collections.abc import Callable

from support import EXECUTABLE, SOURCE_DIRECTORY, SiteTestCase, run_program

import viewcast
from viewcast import tracks
from viewcast_tools.local_site import TIMEOUT_S, LoggedProcess, wait_until

# 10 ms of a stereo tone.
SAMPLE_BLOCK = array.array("h", (round(8000 * math.sin(index // 2 * math.tau / 48)) for index in range(960))).tobytes()
MAX_OPUS_LOOKAHEAD_US = 6500


def get_time_us() -> int:
    return time.monotonic_ns() // 1000


class LiveInputTest(SiteTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.site.run_command("credential", "issue", "space", "track", "studio/voice", "studio/music")
        connection = [self.site.address], self.site.get_credential("viewer-lobby")
        self.viewer = self.enterContext(viewcast.Viewer(*connection))
        self.viewer.set_ranking(["studio/0"])
        self.subscriber = self.enterContext(tracks.TrackClient(*connection))
        self.subscriber.set_subscriptions(["*/*"])

    def start_recipe(self, page: str, marker: str, prelude: str = "") -> LoggedProcess:
        """Runs the page's setup lines and its pipeline that contains `marker`, with this site's gateway."""
        script = "\n".join(re.findall(r"```sh\n(.*?)```", (SOURCE_DIRECTORY / "docs" / page).read_text(), re.DOTALL))
        (pipeline,) = (text for text in re.findall(r"^.* \|\n.*", script, re.MULTILINE) if marker in text)
        # Like a V4L2 device, this source stamps each picture with CLOCK_MONOTONIC. Its pictures are 700 ms old.
        offset_us = time.time_ns() // 1000 - get_time_us() + 700_000
        source = f"-f lavfi -i testsrc2=r=15:s=640x360,realtime,settb=AVTB,setpts=RTCTIME-{offset_us}"
        lines = [
            f"PATH={EXECUTABLE.parent}:$PATH; cp space/credentials/studio/*.pem .",
            *re.findall(r"^(?:\w+=|mkfifo ).*", script, re.MULTILINE),
            f"gateways='--gateway {self.site.address}'",
            prelude,
            re.sub(r"-f v4l2 .*-i /dev/video0", source, pipeline),
        ]
        shell = self.site.start_process(
            ["bash", "-c", "\n".join(lines)], stdin=subprocess.DEVNULL, start_new_session=True
        )
        self.addCleanup(os.killpg, shell.process.pid, signal.SIGKILL)
        return shell

    def start_writer(self, descriptor: int, create_block: Callable[[int], bytes], period_us: int) -> None:
        """At the end of each period, writes the block for the time of its start. A full pipe delays the writes."""
        stop_event = threading.Event()
        os.set_blocking(descriptor, False)

        def write_blocks() -> None:
            time_us = get_time_us()
            while not stop_event.wait((time_us + period_us - get_time_us()) / 1e6):
                try:
                    os.write(descriptor, create_block(time_us))
                    time_us += period_us
                except BlockingIOError:
                    time.sleep(0.02)

        thread = threading.Thread(target=write_blocks)
        thread.start()
        self.addCleanup(thread.join)
        self.addCleanup(stop_event.set)

    def start_sender(self, *arguments: str) -> LoggedProcess:
        connection = ["--gateway", self.site.address, "--credential", self.site.get_credential("track-voice")]
        return self.site.start_process([EXECUTABLE, "audio", "send", *connection, *arguments], stdin=subprocess.PIPE)

    def receive_frame(self, camera: LoggedProcess) -> viewcast.Frame:
        return wait_until(lambda: getattr(self.viewer.poll_event(), "frames", None), camera.read_log)[0]

    def receive_messages(self, sender: LoggedProcess, count: int) -> list[tracks.TrackMessage]:
        return [wait_until(self.subscriber.poll_message, sender.read_log) for _ in range(count)]

    def check_video_recipe(self, marker: str, upper_layer_count: int) -> None:
        camera = self.start_recipe("video.md", marker)
        wait_until(lambda: len(self.receive_frame(camera).upper_layers) == upper_layer_count, camera.read_log)
        for _ in range(20):
            frame = self.receive_frame(camera)
            self.assertGreater(get_time_us() - frame.source_capture_time_us, 699_000)
            self.assertEqual(frame.source_capture_time_us % 1000, 0)

    def test_the_ffmpeg_recipe_keeps_the_timestamps_of_the_device(self) -> None:
        self.check_video_recipe("$main - |", 0)

    def test_the_preview_recipe_keeps_the_timestamps_of_the_device(self) -> None:
        self.check_video_recipe("--preview", 1)

    def test_the_music_recipe_plays_a_file(self) -> None:
        run_program("ffmpeg", "-f", "lavfi", "-i", "sine=d=300", "music.flac", cwd=self.site.directory)
        messages = self.receive_messages(self.start_recipe("audio.md", "music.flac"), 20)
        self.assertEqual({message.track for message in messages}, {"studio/music"})

    def test_the_arecord_recipe_reports_its_bound_as_the_error(self) -> None:
        os.mkfifo(self.site.directory / "microphone")
        descriptor = os.open(self.site.directory / "microphone", os.O_RDWR)
        self.addCleanup(os.close, descriptor)
        (self.site.directory / "alsa.conf").write_text(
            'pcm.default { type file; slave.pcm { type null }; file "/dev/null"; infile "microphone" }'
        )
        sender = self.start_recipe("audio.md", "arecord", "export ALSA_CONFIG_PATH=$PWD/alsa.conf")
        sender.wait_for_log("Recording raw data")
        self.start_writer(descriptor, lambda _: SAMPLE_BLOCK, 10_000)
        self.assertGreater(max(message.capture_time_error_us for message in self.receive_messages(sender, 100)), 25_000)

    def test_framed_audio_keeps_its_stated_times(self) -> None:
        sender = self.start_sender("--live", "--format", "framed")
        header = struct.Struct("<IBBHq")
        self.start_writer(
            sender.process.stdin.fileno(),
            lambda time_us: header.pack(len(SAMPLE_BLOCK), 2, 1, 0, time_us - 700_000) + SAMPLE_BLOCK,
            10_000,
        )
        for _ in range(20):
            (message,) = self.receive_messages(sender, 1)
            self.assertGreater(get_time_us() - message.capture_time_us + message.capture_time_error_us, 700_000)

    def test_the_samples_before_a_pause_are_sent_during_it(self) -> None:
        sender = self.start_sender("--live", "--format", "framed", "--packet-ms", "60")
        header = struct.Struct("<IBBHq")

        def is_block_sent() -> bool:
            """Writes less than a packet. The first ones may precede the subscription."""
            time_us = get_time_us() - 10_000
            os.write(sender.process.stdin.fileno(), header.pack(len(SAMPLE_BLOCK), 2, 1, 0, time_us) + SAMPLE_BLOCK)
            time.sleep(1)
            return any(
                message.capture_time_us > time_us - 500_000 for message in iter(self.subscriber.poll_message, None)
            )

        wait_until(is_block_sent, sender.read_log)

    def test_a_declared_bound_holds_across_a_stall_that_fills_a_small_pipe(self) -> None:
        sender = self.start_sender("--max-capture-delay-ms", "500", "--packet-ms", "10")
        fcntl.fcntl(sender.process.stdin, fcntl.F_SETPIPE_SZ, 8192)
        wait_until(self.subscriber.list_tracks, sender.read_log)
        times_us: set[int] = set()
        self.start_writer(sender.process.stdin.fileno(), lambda time_us: times_us.add(time_us) or SAMPLE_BLOCK, 10_000)
        self.receive_messages(sender, 20)
        sender.process.send_signal(signal.SIGSTOP)
        time.sleep(2)
        written_count = len(times_us)
        sender.process.send_signal(signal.SIGCONT)
        # Message n holds block n. The rate limit first drops a message, without a number, 40 blocks into the backlog.
        while (message := self.receive_messages(sender, 1)[0]).sequence < written_count + 20:
            true_time_us = min(times_us.copy()) + (message.sequence - 1) * 10_000
            self.assertLess(
                abs(message.capture_time_us - true_time_us), message.capture_time_error_us + MAX_OPUS_LOOKAHEAD_US
            )
        self.assertGreater(message.capture_time_error_us, 700_000)

    def test_a_declared_bound_counts_against_the_deadline_of_a_viewer(self) -> None:
        arguments = ["--input", "-", "--format", "framed", "--max-capture-delay-ms", "2000"]
        camera = self.site.start_client("camera", "camera-0", *arguments, stdin=subprocess.PIPE)
        camera.wait_for_log(": connected")
        self.start_writer(
            camera.process.stdin.fileno(), lambda time_us: struct.pack("<IBBHq", 8, 1, 1, 0, time_us), 33_333
        )
        self.check_deadline_excludes_camera(1_500_000, camera.read_log)

    def test_a_live_input_without_times_or_a_bound_exits_with_the_remedy(self) -> None:
        clients = [self.start_sender("--live")]
        for options in ["--live", "--live --format flv", "--free-running --capture-delay-ms 30"]:
            clients.append(
                self.site.start_client("camera", "camera-0", "--input", "-", *options.split(), stdin=subprocess.PIPE)
            )
        for client in clients:
            self.assertEqual(client.process.wait(TIMEOUT_S), 2)
            self.assertRegex(client.read_log(), "needs capture times.*framed.*--max-capture-delay-ms")

    def test_an_undeclared_pipe_exits_with_both_remedies(self) -> None:
        camera = self.site.start_client("camera", "camera-0", "--input", "-", stdin=subprocess.PIPE)
        for client in [camera, self.start_sender()]:
            self.assertEqual(client.process.wait(TIMEOUT_S), 2)
            self.assertRegex(client.read_log(), "a pipe needs --playback.*--live")

    def test_timestamps_accept_a_range_of_delays(self) -> None:
        options = "--input - --format flv --timestamp-clock monotonic --capture-delay-ms 10 --max-capture-delay-ms 30"
        self.site.start_client("camera", "camera-0", *options.split(), stdin=subprocess.PIPE).wait_for_log(
            ": connected"
        )
