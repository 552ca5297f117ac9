"""`viewcast capture` and `viewcast calibration`, on real processes from a bundle to a decoding viewer."""

import json
import os
import shlex
import shutil
import signal
import statistics
import subprocess
import sys
import time
import unittest
from pathlib import Path

import capture_support
from capture_support import Studio, check_rehearsal, decode_points, write_image_directory
from support import EXECUTABLE, SOURCE_DIRECTORY, run_program

from viewcast.tracks import TrackClient
from viewcast_tools.local_site import TIMEOUT_S, wait_until

WIDE_VOLUME = "volume_min_meters = [-20, -20, -20]\nvolume_max_meters = [20, 20, 20]"
HEADER = {"width": 64, "height": 48, "color_width": 64, "color_height": 48, "fx": 60, "fy": 60, "cx": 32, "cy": 24}
DEPTHS = (2000).to_bytes(2, "little") * (64 * 48)
COLORS = bytes([200, 0, 0]) * (64 * 48)
WRITER_SOURCE = "command = " + json.dumps([sys.executable, "-B", capture_support.__file__, "wall.raw"])
DELAYS = "capture_delay_ms = 20\nmax_capture_delay_ms = 30"


def format_frame(**members):
    return json.dumps(HEADER | members).encode() + b"\n" + DEPTHS + COLORS


def get_child_id(capture):
    [child_id] = "".join(
        path.read_text() for path in Path(f"/proc/{capture.process.pid}/task").glob("*/children")
    ).split()
    return int(child_id)


def has_exited(process_id):
    try:
        return ") Z " in Path(f"/proc/{process_id}/stat").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return True


class RehearsalTest(unittest.TestCase):
    def test_calibrated_cameras_publish_only_the_dancer_and_report_a_bump_after_a_reconnection(self):
        studio, capture = check_rehearsal(self, EXECUTABLE)
        os.replace(studio.directory / "bumped-0.raw", studio.directory / "dancer-0.raw")
        os.kill(get_child_id(capture), signal.SIGKILL)
        capture.wait_for_log(r"(?s)studio/0: the camera is disconnected.*studio/0: the camera is connected")
        capture.wait_for_log(r"studio/0: warning: the camera has moved or its depths have drifted, .* by \d\d mm")
        self.assertNotRegex(capture.read_log(), "studio/[12]: warning: the camera")
        studio.receive_frames(capture, "studio/0", 1)


class FaultIsolationTest(unittest.TestCase):
    """Camera 0 works, and must continue whatever happens beside it."""

    def setUp(self):
        self.studio = self.enterContext(Studio())
        self.studio.start_gateway()
        self.directory = self.studio.directory
        (self.directory / "wall.raw").write_bytes(format_frame())
        pose = 'relative_to = "stage"\nposition = [0, 1, 2.5]\norientation = [0, 0, 0, 1]\n'
        (self.directory / "cameras.toml").write_text("".join(f"[[cameras]]\nindex = {i}\n{pose}" for i in range(2)))

    def check_fault(self, source, pattern, **options):
        self.studio.write_rig(WRITER_SOURCE, source)
        capture = self.studio.start_capture(**options)
        capture.wait_for_log(pattern)
        self.studio.receive_frames(capture, "studio/0", 15)
        self.assertIsNone(capture.process.poll())
        return capture

    def test_a_camera_that_starts_at_another_size_than_its_room(self):
        (self.directory / "rooms").mkdir()
        room = format_frame(width=48, height=64, color_width=48, color_height=64)
        (self.directory / "rooms/camera-1.rgbd").write_bytes(room)
        self.check_fault(WRITER_SOURCE, "studio/1: cannot publish a frame.*learn the room again")

    def test_a_malformed_first_frame_after_which_the_camera_returns(self):
        writer = shlex.join([sys.executable, "-B", capture_support.__file__, "wall.raw"])
        command = ["sh", "-c", f"test -e repaired && exec {writer}; echo starting"]
        capture = self.check_fault(f"command = {json.dumps(command)}", "studio/1: frame 0 does not start with")
        (self.directory / "repaired").touch()
        self.studio.receive_frames(capture, "studio/1", 3)

    def test_a_malformed_frame_on_standard_input(self):
        with (self.directory / "wall.raw").open("rb") as file:
            self.check_fault('pipe = "-"', "studio/1: the camera has stopped", stdin=file)

    def test_a_damaged_image_is_skipped(self):
        (self.directory / "take.raw").write_bytes(format_frame() * 4)
        write_image_directory(self.directory / "take.raw", self.directory / "take")
        (self.directory / "take/2.depth.png").write_bytes(b"")
        capture = self.check_fault('directory = "take"\nloop = true', "skipping unreadable images.*2.depth.png")
        self.studio.receive_frames(capture, "studio/1", 5)

    def test_a_newer_publisher_of_the_dancers(self):
        bundle = "bundles/clients/studio/track-dancers"
        self.studio.write_rig(WRITER_SOURCE, settings=f'dancers_bundle = "{bundle}"')
        capture = self.studio.start_capture()
        capture.wait_for_log("track-dancers.*: connected")
        credential = self.directory / bundle / "credential.pem"
        with TrackClient([self.studio.address], credential, messages_per_second=16):
            capture.wait_for_log("the track dancers has stopped")
        self.studio.receive_frames(capture, "studio/0", 15)


class SourceTest(unittest.TestCase):
    def setUp(self):
        self.studio = self.enterContext(Studio())
        self.studio.start_gateway()
        (self.studio.directory / "wall.raw").write_bytes(format_frame())

    def start_capture(self, source, **options):
        self.studio.write_rig(source, settings=WIDE_VOLUME)
        return self.studio.start_capture(**options)

    def receive_points(self, capture):
        return decode_points(self.studio.receive_frames(capture, "studio/0", 3)[-1])

    def test_a_fifo_survives_a_writer_that_ends_within_a_frame(self):
        path = self.studio.directory / "frames"
        os.mkfifo(path)
        capture = self.start_capture('pipe = "frames"')
        path.write_bytes(format_frame(capture_time_us=time.monotonic_ns() // 1000) + format_frame()[:-100])
        capture.wait_for_log("will be reconnected: studio/0: the input ends within frame 1")
        with path.open("wb") as fifo:
            self.studio.start_writer("wall.raw", stdout=fifo)
        positions, _ = self.receive_points(capture)
        self.assertAlmostEqual(statistics.mean(z for _, _, z in positions), 0.5, delta=0.01)

    def test_a_driver_that_hangs_is_replaced(self):
        capture = self.start_capture(WRITER_SOURCE)
        capture.wait_for_log("publishing depths of 64 by 48")
        os.kill(get_child_id(capture), signal.SIGSTOP)
        capture.wait_for_log("(?s)its driver wrote nothing for 3 s.*the camera is connected")
        self.receive_points(capture)

    def test_a_driver_behind_a_script_is_stopped_with_it_and_with_the_command(self):
        script = "sleep 600 >/dev/null & echo $! >>driver_ids; wait"
        capture = self.start_capture(f"command = {json.dumps(['sh', '-c', script])}")
        path = self.studio.directory / "driver_ids"

        def wait_for_driver(index):
            wait_until(lambda: path.exists() and path.read_text().count("\n") > index, capture.read_log)
            return int(path.read_text().split()[index])

        first_id = wait_for_driver(0)
        os.kill(get_child_id(capture), signal.SIGKILL)
        second_id = wait_for_driver(1)
        wait_until(lambda: has_exited(first_id), capture.read_log)
        capture.process.terminate()
        self.assertEqual(capture.process.wait(TIMEOUT_S), -signal.SIGTERM)
        wait_until(lambda: has_exited(second_id), capture.read_log)

    def test_a_driver_that_dies_within_its_first_frame_is_started_again(self):
        script = "head -c 1000 wall.raw; echo >>starts"
        capture = self.start_capture(f"command = {json.dumps(['sh', '-c', script])}")
        path = self.studio.directory / "starts"
        wait_until(lambda: path.exists() and len(path.read_text()) >= 3, capture.read_log)

    def test_one_volume_key_keeps_the_default_of_the_other(self):
        self.studio.write_rig(WRITER_SOURCE, settings="volume_max_meters = [0, 5, 3]")
        positions, _ = self.receive_points(self.studio.start_capture())
        self.assertAlmostEqual(max(x for x, _, _ in positions), 0, delta=0.05)

    def test_learning_a_room_reports_a_person_who_moves_on_the_spot(self):
        person = (1000).to_bytes(2, "little") * (64 * 24) + DEPTHS[: 2 * 64 * 24]
        for name, moving_count in (("empty", 0), ("occupied", 4)):
            path = self.studio.directory / f"{name}.raw"
            path.write_bytes(format_frame() * 8 + format_frame().replace(DEPTHS, person) * moving_count)
            write_image_directory(path, self.studio.directory / name)
            self.studio.write_rig(f'directory = "{name}"')
            result = run_program(EXECUTABLE, "capture", "rig.toml", "--learn-room", cwd=self.studio.directory)
            self.assertEqual("moves in 4 of the 12 images" in result.stderr, moving_count > 0, result.stderr)
            self.assertEqual("warning" in result.stderr, moving_count > 0, result.stderr)

    def test_an_object_of_a_persons_size_is_learned_only_with_no_persons(self):
        # The object is 1.5 m from the camera, 1.1 m high and 0.3 m wide.
        row = DEPTHS[: 2 * 27] + (1500).to_bytes(2, "little") * 10 + DEPTHS[: 2 * 27]
        path = self.studio.directory / "object.raw"
        path.write_bytes(format_frame().replace(DEPTHS, DEPTHS[: 2 * 64 * 4] + row * 44))
        write_image_directory(path, self.studio.directory / "object")
        self.studio.write_rig('directory = "object"')
        for options, expected in (([], True), (["--no-persons"], False)):
            result = run_program(EXECUTABLE, "capture", "rig.toml", "--learn-room", *options, cwd=self.studio.directory)
            self.assertEqual("a person seems to stay 1.5 m from the camera" in result.stderr, expected, result.stderr)
            room = (self.studio.directory / "rooms/camera-0.rgbd").read_bytes()
            self.assertEqual(row not in room, expected)

    def test_a_room_is_learned_from_a_fifo_whose_writer_ends_early(self):
        os.mkfifo(self.studio.directory / "frames")
        self.studio.write_rig('pipe = "frames"')
        capture = self.studio.start_process(EXECUTABLE, "capture", "rig.toml", "--learn-room")
        with (self.studio.directory / "frames").open("wb") as fifo:
            start_time_us = time.monotonic_ns() // 1000 - 2_000_000
            for index in range(60):
                fifo.write(format_frame(capture_time_us=start_time_us + index * 33_333))
        self.assertEqual(capture.process.wait(TIMEOUT_S), 0, capture.read_log())
        self.assertIn("warning: the camera stopped early", capture.read_log())
        self.assertIn("stored 30 images", capture.read_log())

    def test_an_empty_room_is_published_without_points_and_another_resolution_only_pauses_it(self):
        self.studio.write_rig(WRITER_SOURCE)
        self.studio.run_command("capture", "rig.toml", "--learn-room")
        capture = self.studio.start_capture()
        self.assertEqual(self.receive_points(capture), ([], []))
        path = self.studio.directory / "wall.raw"
        path.write_bytes(format_frame(width=48, height=64, color_width=48, color_height=64))
        os.kill(get_child_id(capture), signal.SIGKILL)
        capture.wait_for_log("learned background has 64 by 48.*learn the room again")
        path.write_bytes(format_frame())
        os.kill(get_child_id(capture), signal.SIGKILL)
        self.receive_points(capture)

    def test_an_imported_calibration_places_the_camera_and_a_correction_scales_its_depths(self):
        # The camera is 1.5 m high and 3 m from the centre. OpenCV's axes differ from the studio's by half a turn.
        matrix = [[1, 0, 0, 0], [0, -1, 0, 1.5], [0, 0, -1, 3], [0, 0, 0, 1]]
        (self.studio.directory / "cameraconfig.json").write_text(json.dumps({"camera": [{"trafo": matrix}]}))
        tables = self.studio.run_command("calibration", "import", "cameraconfig.json", "--fov-deg", "60", "45")
        (self.studio.directory / "cameras.toml").write_text(tables + "depth_correction = 1.05\n")
        write_image_directory(self.studio.directory / "wall.raw", self.studio.directory / "take")
        positions, _ = self.receive_points(self.start_capture('directory = "take"\nloop = true'))
        self.assertAlmostEqual(statistics.mean(z for _, _, z in positions), 0.9, delta=0.01)

    def test_a_directory_without_a_loop_ends_the_command(self):
        write_image_directory(self.studio.directory / "wall.raw", self.studio.directory / "take")
        capture = self.start_capture('directory = "take"\nframes_per_second = 2')
        self.assertEqual(capture.process.wait(TIMEOUT_S), 0)
        self.assertIn("publishing depths", capture.read_log())
        self.assertNotIn("no points", capture.read_log())

    def test_a_wrong_depth_unit_is_logged_with_the_median_depth(self):
        write_image_directory(self.studio.directory / "wall.raw", self.studio.directory / "take")
        volume = "volume_min_meters = [-3, 0, -3]\nvolume_max_meters = [3, 3, 3]"
        self.studio.write_rig('directory = "take"\nframes_per_second = 2\ndepth_unit_meters = 0.01', settings=volume)
        capture = self.studio.start_capture()
        self.assertEqual(capture.process.wait(TIMEOUT_S), 0)
        self.assertIn("with depth_unit_meters = 0.01, the median depth is 20 m", capture.read_log())

    def check_red_wall(self, capture, width_meters):
        positions, colors = self.receive_points(capture)
        self.assertEqual(len(positions), 640 * 480)
        self.assertAlmostEqual(positions[0][2], 0.5, delta=0.01)
        self.assertAlmostEqual(positions[-1][0] - positions[0][0], width_meters, delta=0.02)
        self.assertAlmostEqual(colors[0][0] - colors[0][2], 200, delta=10)

    def test_reads_a_software_device_of_openni2(self):
        # OpenNI2 loads the modules that lie beside the library.
        module = self.studio.directory / "OpenNI2/Drivers/libSoftware.so.0"
        module.parent.mkdir(parents=True)
        shutil.copy(*Path("/usr/lib").glob("*/libOpenNI2.so.0"), self.studio.directory)
        source = SOURCE_DIRECTORY / "tests/sdk/openni2_module.cpp"
        run_program("c++", "-O1", "-shared", "-fPIC", "-I/usr/include/openni2", "-o", module, source)
        environment = os.environ | {"LD_LIBRARY_PATH": str(self.studio.directory)}
        self.check_red_wall(
            self.start_capture(f'sensor = "openni2"\ndevice = "software"\n{DELAYS}', env=environment), 4
        )

    def test_reads_a_recording_of_libfreenect(self):
        recording = self.studio.directory / "kinect"
        recording.mkdir()
        (recording / "d-1.pgm").write_bytes(b"P5 640 480 65535\n" + (2000).to_bytes(2, "little") * (640 * 480))
        (recording / "r-1.ppm").write_bytes(b"P6 640 480 255\n" + bytes([200, 0, 0]) * (640 * 480))
        lines = []
        for index in range(1800):
            for kind, extension in (("r", "ppm"), ("d", "pgm")):
                lines.append(f"{kind}-{1 + index / 30:.6f}-{index}.{extension}")
                os.link(recording / f"{kind}-1.{extension}", recording / lines[-1])
        (recording / "INDEX.txt").write_text("\n".join(lines) + "\n")
        # Debian's fakenect refuses the mode of registered depths, but plays any depths. So a shim accepts the mode.
        shim = self.studio.directory / "shim.so"
        source = (
            "#include <libfreenect.h>\nfreenect_frame_mode freenect_find_depth_mode(freenect_resolution resolution,"
        )
        source += "freenect_depth_format format) { return (freenect_frame_mode){.depth_format = format}; }"
        run_program("cc", "-shared", "-fPIC", "-o", shim, "-xc", "-", input=source)
        [library] = Path("/usr/lib").glob("*/fakenect/libfreenect.so.0.5")
        environment = os.environ | {"LD_PRELOAD": f"{shim} {library}", "FAKENECT_PATH": str(recording)}
        self.check_red_wall(self.start_capture(f'sensor = "freenect"\n{DELAYS}', env=environment), 2.43)

    def test_errors_name_the_cause_and_exit_with_2(self):
        pipe = 'pipe = "-"'
        cases = [
            ([pipe], "", b"", "nothing tells the dancers from the room.*--learn-room"),
            ([pipe, 'command = ["true"]'], "", b"", "studio/0: the camera has no pose in cameras.toml"),
            ([pipe, pipe], "", b"", "studio/0 has the same source"),
            ([""], "", b"", "needs one of sensor, directory, command and pipe"),
            (['directory = ""'], "", b"", r"cameras\[0\].directory = .*expected a file's path"),
            (['pipe = ""'], "", b"", r"cameras\[0\].pipe = .*expected a file's path"),
            ([pipe + "\nloop = true"], "", b"", "loop"),
            (['pipe = "wall.raw"'], "", b"", "or a FIFO"),
            (['sensor = "openni2"'], "", b"", "needs max_capture_delay_ms"),
            (['command = ["./absent"]'], WIDE_VOLUME, b"", "cannot execute ./absent"),
            ([pipe], "volume_max_meters = [1, -1, 1]", b"", "more than 0, the value in volume_min_meters"),
            ([pipe], "volume_min_meters = [4, 0, 0]", b"", "less than 3, the value in volume_max_meters"),
            ([pipe], 'dancers_bundle = "bundles/clients/studio/camera-1"', b"", "not of camera studio/1"),
            ([pipe], WIDE_VOLUME, format_frame(), "neither capture_time_us nor arrival_time_us"),
            ([pipe], WIDE_VOLUME, format_frame(capture_time_us=time.time_ns() // 1000), "CLOCK_MONOTONIC"),
        ]
        for sources, settings, content, pattern in cases:
            self.studio.write_rig(*sources, settings=settings)
            command = [EXECUTABLE, "capture", "rig.toml"]
            result = subprocess.run(
                command, cwd=self.studio.directory, input=content, capture_output=True, timeout=TIMEOUT_S, check=False
            )
            self.assertRegex(result.stderr.decode(), pattern)
            self.assertEqual(result.returncode, 2, pattern)
