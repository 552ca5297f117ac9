"""`export` and `take merge` on generated recordings, with disk faults, gaps and unusual rates."""

import array
import itertools
import json
import os
import shutil
import struct
import subprocess
import tempfile
import unittest
import wave
from pathlib import Path

from support import EXECUTABLE, SOURCE_DIRECTORY, run_program
from test_recording_faults import encode_record, encode_strings

import viewcast
from viewcast import rgbd
from viewcast_tools.local_site import TIMEOUT_S

START_US = 1_800_000_000_000_000
OPUS_SILENCE = b"\xf8\xff\xfe"


def make_payload(z):
    """A white square of 1.6 m that stands at (0, 1.2, z)."""
    camera = rgbd.Camera(16, 16, viewcast.Pose(position=(0, 1.2, z + 2), orientation=(0, 0, 0, 1)), (20, 20), (8, 8))
    return bytes(rgbd.Encoder(layer_count=1).encode_image(camera, array.array("H", [2000] * 256), b"\xff" * 768)[0])


def make_layout(z):
    return {"sites": [{"name": "lon", "stage": [0, 0, z], "dancer_positions": [], "cameras": []}]}


def encode_chunk(records):
    return encode_record(6, struct.pack("<QQQIIQ", 0, 0, len(records), 0, 0, len(records)) + records)


class ExportTest(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="viewcast-export-")))

    def write_take(self, messages, period_us=100_000):
        """A message is a time in microseconds, a topic, and bytes or a document. Each gets a chunk."""
        content = bytearray(b"\x89MCAP0\r\n")
        topics = sorted({topic for _, topic, _ in messages})
        for channel, topic in enumerate(topics):
            if "/" not in topic:
                strings = b"json", b""
            elif topic[-1].isdigit():
                strings = b"viewcast.frame.v1", encode_strings(b"tick_period_us", b"%d" % period_us)
            else:
                strings = (
                    b"viewcast.track.v1",
                    encode_strings(b"format", b"music" if topic.endswith("/music") else b"opus"),
                )
            content += encode_record(4, struct.pack("<HH", channel, 0) + encode_strings(topic.encode(), *strings))
        for index, (time_us, topic, data) in enumerate(sorted(messages, key=lambda message: message[0])):
            data = struct.pack("<BQQ", 1, 1, index) + data if "/" in topic else json.dumps(data).encode()
            fields = struct.pack("<HIQQ", topics.index(topic), index, *[1000 * (START_US + time_us)] * 2)
            content += encode_chunk(encode_record(5, fields + data))
        (self.directory / "take.mcap").write_bytes(content + encode_record(15, bytes(4)))

    def write_frames(self, times_us, other_messages=(), **options):
        payload = make_payload(0)
        self.write_take([*((time_us, "lon/0", payload) for time_us in times_us), *other_messages], **options)

    def run_command(self, arguments, **environment):
        command = [EXECUTABLE, *arguments.split()]
        options = {"cwd": self.directory, "env": os.environ | environment, "timeout": 5 * TIMEOUT_S}
        result = subprocess.run(command, capture_output=True, text=True, check=False, **options)
        return result.returncode, result.stdout + result.stderr

    def export_take(self, arguments):
        exit_code, log = self.run_command(f"export take.mcap {arguments}")
        self.assertEqual(exit_code, 0, log)
        return log

    def probe_video(self, stream, entry):
        options = f"-v error -select_streams {stream} -show_entries {entry} -of default=nw=1:nk=1 out.mp4"
        return sorted(map(float, run_program("ffprobe", *options.split(), cwd=self.directory).stdout.split()))

    def list_outputs(self):
        return sorted({path.name for path in self.directory.iterdir()} - {"take.mcap", "bin"})

    def test_each_picture_is_at_its_time_for_any_period_and_speed(self):
        for period_us, speed in [(66_733, 1), (41_708, 1), (66_667, 1), (16_667, 1), (66_733, 0.75)]:
            with self.subTest(period_us=period_us, speed=speed):
                end_us = 300 * period_us
                self.write_frames([0, end_us], [(0, "lon/voice", OPUS_SILENCE)], period_us=period_us)
                self.export_take(f"out.mp4 --size 16x16 --speed {speed}")
                times_s, sound_s = self.probe_video("v", "packet=pts_time"), self.probe_video("a", "stream=duration")
                (self.directory / "out.mp4").unlink()
                self.assertEqual(len(times_s), 301)
                self.assertAlmostEqual(times_s[-1], end_us / 1e6 / speed, delta=20e-6)
                self.assertAlmostEqual(sound_s[0], (end_us + period_us) / 1e6 / speed, delta=0.05)

    def test_the_view_follows_a_stage_that_moves(self):
        stages = {0: 0, 2_000_000: 20}
        messages = [(time_us, "viewcast.layout", make_layout(z)) for time_us, z in stages.items()]
        for start_us, z in stages.items():
            messages += [(start_us + 100_000 * index, "lon/0", make_payload(z)) for index in range(20)]
        self.write_take(messages)
        for name, start_s, picture_count in [("all.mp4", 0, 40), ("end.mp4", 3.5, 5)]:
            self.export_take(f"{name} --size 64x64 --stage lon --start-s {start_s}")
            run_program("ffmpeg", "-i", name, "-f", "rawvideo", "-pix_fmt", "gray", f"{name}.raw", cwd=self.directory)
            pixels = (self.directory / f"{name}.raw").read_bytes()
            has_dancer = [max(pixels[offset : offset + 4096]) > 200 for offset in range(0, len(pixels), 4096)]
            self.assertEqual(has_dancer, [True] * picture_count)

    def test_a_stage_is_shown_from_a_side_that_a_camera_films(self):
        # The default eye is at -X of this stage, from where the square is a line.
        camera = {"index": 0, "position": [0.2, 1.2, 2], "orientation": [0, 0, 0, 1]}
        camera |= {"horizontal_fov_radians": 1, "vertical_fov_radians": 1}
        site = {"name": "lon", "stage": [0.2, 0, 0], "dancer_positions": [], "cameras": [camera]}
        self.write_frames([0, 100_000], [(0, "viewcast.layout", {"sites": [site]})])
        self.export_take("out.mp4 --size 64x64 --stage lon")
        run_program("ffmpeg", "-i", "out.mp4", "-f", "rawvideo", "-pix_fmt", "gray", "out.raw", cwd=self.directory)
        middle_row = (self.directory / "out.raw").read_bytes()[32 * 64 : 33 * 64]
        self.assertGreater(sum(value > 200 for value in middle_row), 20)

    def test_an_export_names_the_gaps_that_it_covers_and_keeps_their_time(self):
        gaps = [
            {"source": source, "start_us": START_US + start_us, "end_us": START_US + 6_000_000, "text": f"<{source}>"}
            for source, start_us in [("lon", 1_000_000), ("lon/0", 1_000_000), ("lon/voice", 0), ("nyc", 5_000_000)]
        ]
        self.write_frames(
            [0, 8_000_000], [(0, "lon/voice", OPUS_SILENCE), (8_000_000, "viewcast.take", {"gaps": gaps})]
        )
        for arguments, expected_sources in [
            ("out.mp4 --size 16x16 --duration-s 4", ["lon", "lon/0", "lon/voice"]),
            ("out.wav --start-s 2 --duration-s 2", ["lon", "lon/voice"]),
            ("clouds --start-s 7", []),
        ]:
            log = self.export_take(arguments)
            self.assertEqual([gap["source"] for gap in gaps if gap["text"] in log], expected_sources)
        self.assertEqual(len(self.probe_video("v", "packet=pts_time")), 40)
        with wave.open(str(self.directory / "out.wav")) as sound:
            self.assertEqual(sound.getnframes(), 2 * 48_000)

    def test_a_gap_of_the_music_counts_at_the_time_at_which_it_is_played(self):
        gaps = [
            {"source": source, "start_us": START_US + 1_000_000, "end_us": START_US + 1_500_000, "text": f"<{source}>"}
            for source in ("lon", "lon/music", "nyc")
        ]
        music = struct.pack("<HH", 2000, 0) + OPUS_SILENCE
        self.write_frames([0, 8_000_000], [(0, "lon/music", music), (8_000_000, "viewcast.take", {"gaps": gaps})])
        for start_s, expected_sources in [(1, ["lon", "nyc"]), (3, ["lon", "lon/music"]), (4, [])]:
            log = self.export_take(f"{start_s}.wav --start-s {start_s} --duration-s 1")
            self.assertEqual([gap["source"] for gap in gaps if gap["text"] in log], expected_sources)

    def test_an_export_names_the_sources_whose_gaps_the_take_only_counts(self):
        notes = ["lon/0 has 24 more gaps", "lon/voice has 1 more gaps", "lon/0 has one layer"]
        report = {"gaps": [], "notes": notes}
        self.write_frames([0, 1_000_000], [(0, "lon/voice", OPUS_SILENCE), (1_000_000, "viewcast.take", report)])
        for arguments, expected_notes in [
            ("clouds", notes[:2]),
            ("out.wav", notes[1:2]),
            ("muted --mute lon/voice", notes[:1]),
        ]:
            log = self.export_take(arguments)
            self.assertEqual([note for note in notes if note in log], expected_notes)

    def test_an_export_past_the_end_states_the_end(self):
        self.write_frames([0, 13_800_000], [(0, "lon/voice", OPUS_SILENCE)])
        exit_code, log = self.run_command("export take.mcap out.mp4 --start-s 1:00 --duration-s 30")
        self.assertEqual((exit_code, self.list_outputs()), (1, []))
        self.assertIn("take.mcap ends at 13.8 s", log)

    def test_too_much_sound_is_refused_before_anything_is_written(self):
        self.write_frames([0], [(hour * 3_600_000_000, "lon/voice", OPUS_SILENCE) for hour in range(8)])
        for name in ("out.wav", "out.mp4", "clouds"):
            exit_code, log = self.run_command(f"export take.mcap {name}")
            self.assertEqual((exit_code, self.list_outputs()), (2, []))
            self.assertIn(f"{name}: a file with sound holds 6.2 hours", log)
        self.export_take("out.wav --duration-s 1")

    def test_a_video_whose_end_cannot_be_written_is_a_failure_and_leaves_no_file(self):
        self.write_frames(range(0, 1_000_000, 100_000))
        self.export_take("out.mp4 --size 64x64")
        size = (self.directory / "out.mp4").stat().st_size
        (self.directory / "out.mp4").unlink()
        wrapper = self.directory / "bin/ffmpeg"
        wrapper.parent.mkdir()
        ffmpeg = f'{shutil.which("ffmpeg")} "$@"'
        for script in (
            f"trap '' XFSZ; exec prlimit --fsize={size - 100} {ffmpeg}",
            f'{ffmpeg}; for last; do :; done; truncate --size=-100 "${{last#file:}}"',
        ):
            wrapper.write_text(f"#!/bin/sh\n{script}\n")
            wrapper.chmod(0o755)
            path = f"{wrapper.parent}:{os.environ['PATH']}"
            exit_code, log = self.run_command("export take.mcap out.mp4 --size 64x64", PATH=path)
            self.assertEqual((exit_code, self.list_outputs()), (1, []), log)
            self.assertNotIn("libx264", log)

    def test_no_read_error_costs_a_merge_an_item_without_a_failure(self):
        topics = itertools.cycle(["lon/0", "lon/voice"])
        self.write_take([(100_000 * index, next(topics), b"payload" + bytes(10_000)) for index in range(6)])
        shim = self.directory / "shim.so"
        run_program("cc", "-shared", "-fPIC", "-o", shim, SOURCE_DIRECTORY / "tests/sdk/read_fault_shim.c")
        environment = {"LD_PRELOAD": str(shim), "ASAN_OPTIONS": "verify_asan_link_order=0"}
        loss_count = 0
        for number in itertools.count(1):
            command = f"take merge take.mcap --output {number}.mcap"
            exit_code, log = self.run_command(command, FAULT_READ_NUMBER=str(number), **environment)
            if not (self.directory / "injected").exists():
                break
            (self.directory / "injected").unlink()
            output = self.directory / f"{number}.mcap"
            if not output.exists() or output.read_bytes().count(b"payload") < 6:
                loss_count += 1
                self.assertNotEqual(exit_code, 0, f"read {number}: {log}")
        self.assertEqual(exit_code, 0, log)
        self.assertGreater(loss_count, 0)
