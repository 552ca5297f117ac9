"""A studio from `viewcast bundle` with a running gateway, for tests of `viewcast capture`."""

import contextlib
import json
import socket
import struct
import subprocess
import sys
import tempfile
import time
import zlib
from pathlib import Path

from support import DEADLINE_MS, EXECUTABLE, run_program

import viewcast
from viewcast import rgbd
from viewcast_tools.local_site import LoggedProcess, wait_until

SPACE_FILE = """
[space]
deadline_ms = {deadline_ms}
sync_scope = "site"
[time]
source = "none"
[[sites]]
name = "studio"
gateways = ["{address}"]
listen = ["{address}"]
uplink_mbps = 100
downlink_mbps = 100
stage = [4.0, 0.0, 0.0]
viewers = ["lobby"]
tracks = ["dancers"]
{cameras}
"""


class Studio(contextlib.ExitStack):
    def __init__(self, executable=EXECUTABLE):
        super().__init__()
        self.executable = executable
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="viewcast-")))
        self.process_count = 0
        self.port_reservation = self.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        self.port_reservation.bind(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.port_reservation.getsockname()[1]}"
        self.write_bundles("camera_count = 3")

    def write_bundles(self, cameras):
        text = SPACE_FILE.format(deadline_ms=DEADLINE_MS, address=self.address, cameras=cameras)
        (self.directory / "space.toml").write_text(text)
        self.run_command("bundle", "space.toml")

    def write_rig(self, *sources, settings=""):
        """Camera N has the TOML lines sources[N]."""
        tables = [
            f'[[cameras]]\nbundle = "bundles/clients/studio/camera-{index}"\n{source}\n'
            for index, source in enumerate(sources)
        ]
        (self.directory / "rig.toml").write_text(f"{settings}\n{''.join(tables)}")

    def run_command(self, *arguments, **options):
        return run_program(self.executable, *arguments, cwd=self.directory, **options).stdout

    def start_process(self, *arguments, **options):
        self.process_count += 1
        process = LoggedProcess(arguments, self.directory / f"{self.process_count}.log", cwd=self.directory, **options)
        self.callback(process.stop_process)
        return process

    def start_gateway(self):
        path = self.directory / "bundles/gateways/studio-gateway-0/gateway.toml"
        path.write_text(path.read_text().replace("/var/lib/viewcast/", "").replace("127.0.0.1:7480", "127.0.0.1:0"))
        self.port_reservation.close()
        self.start_process(self.executable, "gateway", path).wait_for_log("listens on")

    def start_capture(self, **options):
        return self.start_process(self.executable, "capture", "rig.toml", **options)

    def start_writer(self, *arguments, **options):
        return self.start_process(sys.executable, "-B", __file__, *arguments, **options)

    def get_viewer_connection(self):
        return [self.address], self.directory / "bundles/clients/studio/viewer-lobby/credential.pem"

    def receive_frames(self, capture, stream, count):
        """Returns the next frames of `stream` that have all of their layers."""
        frames = []
        with viewcast.Viewer(*self.get_viewer_connection()) as viewer:
            viewer.set_ranking([stream])

            def collect_frames():
                for event in iter(viewer.poll_event, None):
                    frames.extend(frame for frame in getattr(event, "frames", []) if len(frame.upper_layers) == 2)
                return len(frames) >= count

            wait_until(collect_frames, capture.read_log)
        return frames


def decode_points(frame):
    """Returns the positions, relative to the stage, and the colours."""
    cloud = rgbd.Decoder().decode_frame(frame)
    return list(struct.iter_unpack("3f", bytes(cloud.positions))), list(struct.iter_unpack("3B", bytes(cloud.colors)))


def read_raw_frames(path):
    with open(path, "rb") as file:
        for line in iter(file.readline, b""):
            header = json.loads(line)
            depths = file.read(2 * header["width"] * header["height"])
            yield header, depths, file.read(3 * header["color_width"] * header["color_height"])


def encode_depth_png(width, depths):
    swapped = bytearray(depths)
    swapped[::2], swapped[1::2] = depths[1::2], depths[::2]
    rows = [b"\0" + swapped[offset : offset + 2 * width] for offset in range(0, len(depths), 2 * width)]
    header = struct.pack(">IIBBBBB", width, len(rows), 16, 0, 0, 0, 0)
    chunks = [b"IHDR" + header, b"IDAT" + zlib.compress(b"".join(rows), 1), b"IEND"]
    return b"\x89PNG\r\n\x1a\n" + b"".join(
        struct.pack(">I", len(chunk) - 4) + chunk + struct.pack(">I", zlib.crc32(chunk)) for chunk in chunks
    )


def write_image_directory(raw_path, directory):
    directory.mkdir()
    for index, (header, depths, colors) in enumerate(read_raw_frames(raw_path)):
        (directory / "intrinsics.json").write_text(json.dumps(header))
        (directory / f"{index}.depth.png").write_bytes(encode_depth_png(header["width"], depths))
        size = f"P6 {header['color_width']} {header['color_height']} 255\n"
        (directory / f"{index}.color.ppm").write_bytes(size.encode() + colors)


def write_live_frames(raw_path):
    """Repeats a file's frames as a sensor of 30 fps does. Each capture time ends with the digits 123."""
    frames = list(read_raw_frames(raw_path))
    with contextlib.suppress(BrokenPipeError), open(sys.stdout.fileno(), "wb") as output:
        while True:
            time.sleep(-time.monotonic() % (1 / 30))
            index = int(time.monotonic() * 30)
            header, depths, colors = frames[index % len(frames)]
            header["capture_time_us"] = (index * 100 // 3 - 5) * 1000 + 123
            output.write(json.dumps(header).encode() + b"\n" + depths + colors)
            output.flush()


def check_rehearsal(test, executable):
    """Follows docs/capture.md and docs/calibration.md with three rendered cameras, one for each kind of source."""
    studio = test.enterContext(Studio(executable))
    directory = studio.directory
    options = ["--sensor", "structured-light", "--first-seed", "7", "--camera-count", "3", "--write", directory]
    true_positions = run_program(EXECUTABLE.with_name("calibration_bench"), *options).stdout.splitlines()
    for name in ("empty", "dancer"):
        write_image_directory(directory / f"{name}-1.raw", directory / name)

    def write_rig(name, first_file):
        command = json.dumps([sys.executable, "-B", __file__, first_file])
        sources = f"command = {command}", f'directory = "{name}"\nloop = true', 'pipe = "-"'
        studio.write_rig(*sources, settings='dancers_bundle = "bundles/clients/studio/track-dancers"')

    def open_pipe(name):
        return studio.start_writer(f"{name}-2.raw", stdout=subprocess.PIPE).process.stdout

    studio.run_command("calibration", "markers", "markers.pdf")
    test.assertEqual((directory / "markers.pdf").read_bytes().count(b"/Type /Page\n"), 8)
    write_rig("empty", "empty-0.raw")
    studio.run_command("calibration", "snapshot", "rig.toml", stdin=open_pipe("empty"))
    with test.assertRaisesRegex(AssertionError, "exceeds --max-residual-mm 0.1"):
        studio.run_command("calibration", "solve", "rig.toml", "--max-residual-mm", "0.1")
    test.assertFalse((directory / "cameras.toml").exists())
    rows = [line.split() for line in studio.run_command("calibration", "solve", "rig.toml").splitlines()[1:4]]
    for row, true_position in zip(rows, true_positions, strict=True):
        for value, expected in zip(row[4:7], true_position.split(), strict=True):
            test.assertAlmostEqual(float(value), float(expected), delta=0.02)
    studio.run_command("capture", "rig.toml", "--learn-room", stdin=open_pipe("empty"))

    studio.write_bundles('cameras_file = "cameras.toml"')
    studio.start_gateway()
    write_rig("dancer", "dancer-0.raw")
    capture = studio.start_capture(stdin=open_pipe("dancer"))
    for index in range(3):
        frame = studio.receive_frames(capture, f"studio/{index}", 5)[-1]
        if index != 1:
            test.assertEqual(frame.source_capture_time_us % 1000, 123)
        positions, _ = decode_points(frame)
        # The dancer is a column of spheres with a radius of 0.2 m.
        dancer_heights = [y for x, y, z in positions if abs(complex(x - 0.5, z + 0.3)) < 0.26]
        test.assertGreater(len(dancer_heights), 10_000)
        test.assertGreater(len(dancer_heights), 0.98 * len(positions))
        test.assertLess(min(dancer_heights), 0.2)

    with viewcast.Viewer(*studio.get_viewer_connection()) as viewer:

        def is_dancer_in_layout():
            positions = [position for site in viewer.get_layout() or [] for position in site.dancer_positions]
            return len(positions) == 1 and abs(complex(positions[0][0] - 4.5, positions[0][2] + 0.3)) < 0.15

        wait_until(is_dancer_in_layout, lambda: f"{viewer.get_layout()}\n{capture.read_log()}")
    test.assertNotIn("has moved", capture.read_log())
    return studio, capture


if __name__ == "__main__":
    write_live_frames(sys.argv[1])
