"""The studio nyc with every shipped publisher, the site lon, and an edge.

Each input of the studio shows whether it was made in a secret period:

    camera 0   inter-coded frames that start with "secret" if a picture of their chain is secret
    capture    camera 1 sees a dancer at x = +1 m instead of -1 m; camera 2 sees an empty stage
    audio      a tone instead of silence
    commands   the caller's label, in OSC cues and in the arguments of take and music commands
"""

import array
import contextlib
import json
import math
import os
import socket
import struct
import subprocess
import time
import wave
from pathlib import Path

from harness import case
from harness.browser import Page
from harness.bundled_space import format_site, start_bundled_gateway, write_bundles
from harness.case import VIEWCAST, run_command, run_viewcast, start_process, start_thread, wait_for_precondition
from harness.depth_scene import CAMERA_TABLE, format_frame, render_depths

INSIDE_ADDRESS, LON_ADDRESS, EDGE_ADDRESS = "127.0.0.1:7400", "127.0.0.1:7410", "127.0.0.1:7500"
# A client that dials OUTSIDE_IP also has that address, which local_networks omits. A cut drops PUBLISHER_IP.
OUTSIDE_IP, PUBLISHER_IP = "10.9.0.1", "127.0.0.2"
HTTP_PORT, PAGE_PORT, BRIDGE_PORT, PLAYER_PORT = 8400, 8500, 9000, 9001
DEPTH_SIZE = 80, 60
NTP_EPOCH_OFFSET_S = 2_208_988_800
SILENT_BLOCK = bytes(3840)
TONE_BLOCK = array.array("h", ([8000] * 48 + [-8000] * 48) * 20).tobytes()
PAGE_COMMAND_SCRIPT = """{
  const input = document.querySelector("[aria-label=Position]");
  input.value = "%s";
  input.dispatchEvent(new KeyboardEvent("keydown", { key: "Enter" }));
}"""
PAGE_BUTTON_SCRIPT = "[...document.querySelectorAll('#director button')].find((b) => b.textContent == '%s').click()"


def get_credential(site, name):
    return f"bundles/clients/{site}/{name}/credential.pem"


def send_osc_message(port, address, text, delay_s=None):
    packet = b"".join(field.encode() + bytes(4 - len(field) % 4) for field in (address, ",s", text))
    if delay_s is not None:
        time_tag = int((time.time() + delay_s + NTP_EPOCH_OFFSET_S) * 2**32)
        packet = b"#bundle\0" + struct.pack(">QI", time_tag, len(packet)) + packet
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.sendto(packet, ("127.0.0.1", port))


def encode_framed_block(payload, capture_time, is_keyframe=True):
    return struct.pack("<IBBHq", len(payload), 2, is_keyframe, 0, round(capture_time * 1e6)) + payload


def write_periodically(open_output, period_s, make_block):
    """Calls make_block(time), with times of time.monotonic(). It skips those that pass while the output is full."""
    with open_output() as output:
        while True:
            due_time = (time.monotonic() // period_s + 1) * period_s
            time.sleep(max(0, due_time - time.monotonic()) + 0.001)
            output.write(make_block(due_time))
            output.flush()


class SecretPeriods:
    def __init__(self):
        self.periods = []

    def begin_period(self):
        self.periods.append([time.monotonic(), math.inf])

    def end_period(self):
        self.periods[-1][1] = time.monotonic()

    def includes_time(self, time_s):
        return any(start <= time_s < end for start, end in self.periods[:])


class PageProxy:
    """Forwards PAGE_PORT to HTTP_PORT. A cut closes every connection."""

    def __init__(self):
        self.is_cut, self.connections = False, []
        start_thread(self._accept_connections, socket.create_server(("127.0.0.1", PAGE_PORT)))

    def set_cut(self, is_cut):
        self.is_cut = is_cut
        while is_cut and self.connections:
            with contextlib.suppress(OSError):
                self.connections.pop().shutdown(socket.SHUT_RDWR)

    def _accept_connections(self, listener):
        while True:
            pair = listener.accept()[0], socket.create_connection(("127.0.0.1", HTTP_PORT))
            self.connections += pair
            for source, destination in (pair, pair[::-1]):
                start_thread(self._copy_bytes, source, destination)

    def _copy_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while (block := source.recv(1 << 16)) and not self.is_cut:
                destination.sendall(block)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


class FullStudio:
    def __init__(self):
        case.require_feature("nftables", "nft", "list", "ruleset")
        run_command("ip", "address", "add", f"{OUTSIDE_IP}/32", "dev", "lo")
        self.site_secrets, self.camera_secrets = SecretPeriods(), SecretPeriods()  # The second is of camera 1 alone.
        self.processes = []
        self._start_servers()
        self._start_cameras()
        self._start_tracks()
        self.page_proxy = PageProxy()
        self.page = Page(f"http://127.0.0.1:{PAGE_PORT}/?streams=1")
        # Software rendering would take the CPU time of the gateways, which then refuse streams as cpu_full.
        self.page.call_method("evaluate", "void (window.requestAnimationFrame = () => 0)")
        self.page.call_method("waitForSelector", "#director:not([hidden])", {"state": "attached", "timeout": 60_000})
        for label in ("Talk", "Lead walls"):
            self.page.call_method("evaluate", PAGE_BUTTON_SCRIPT % label)

    def _start_servers(self):
        keys = (
            'camera_count = 3\nviewers = ["lobby"]\ntracks = ["cues", "dancers", "music", "recorder", "voice"]\n'
            'listen = ["0.0.0.0:7400"]\nlocal_networks = ["127.0.0.0/8"]\nserves_browsers = true'
        )
        write_bundles(
            '[space]\ndeadline_ms = 5000\n[audience]\npublic = true\norigins = ["nyc"]\n'
            + format_site("nyc", [7400], keys)
            + format_site("lon", [7410], 'viewers = ["lobby"]')
            + f'[[edge_sites]]\nname = "eu"\nedges = ["{EDGE_ADDRESS}"]\nurls = ["http://127.0.0.1:8600"]\n'
            + 'uplink_mbps = 1000\nthreads = 1\nviewers = ["lobby"]\nhttp = { listen = "127.0.0.1:8600" }\n'
        )
        for site in ("nyc", "lon"):
            start_bundled_gateway(f"{site}-gateway-0")
        start_process([VIEWCAST, "edge", "bundles/edges/eu-edge-0/edge.toml"], "edge.log")
        for path in Path("bundles/clients/nyc").glob("*/options"):
            path.write_text(path.read_text().replace("127.0.0.1", PUBLISHER_IP))
        issue_command = ["credential", "issue", "space", "viewer", "nyc/critic", "--expires", "1h"]
        self.guest_credential = run_viewcast(*issue_command).stdout.strip()
        self.run_air_command("on")

    def _start_publisher(self, name, *arguments, **options):
        connection = ["--gateway", f"{PUBLISHER_IP}:7400", "--credential", get_credential("nyc", name)]
        self.processes.append(start_process([VIEWCAST, *arguments, *connection], f"{name}.log", **options))
        return self.processes[-1]

    def _start_cameras(self):
        options = ["--input", "-", "--format", "framed", "--live"]
        camera = self._start_publisher("camera-0", "camera", *options, stdin=subprocess.PIPE)
        chain_times = []

        def make_frame(capture_time):
            if len(chain_times) == 8:
                chain_times.clear()
            chain_times.append(capture_time)
            label = "secret" if any(map(self.site_secrets.includes_time, chain_times)) else "public"
            return encode_framed_block(f"{label} {capture_time}".encode(), capture_time, len(chain_times) == 1)

        start_thread(write_periodically, lambda: camera.stdin, 1 / 15, make_frame)

        scenes = {x: render_depths(*DEPTH_SIZE, [(x, 2.5)] if x else []) for x in (-1, 0, 1)}
        rig_text = 'dancers_bundle = "bundles/clients/nyc/track-dancers"\n'
        for index in (1, 2):

            def make_depth_frame(capture_time, index=index):
                is_secret = any(secrets.includes_time(capture_time) for secrets in self.list_secrets())
                depths = scenes[0 if index == 2 else 1 if is_secret else -1]
                return format_frame(*DEPTH_SIZE, depths, capture_time_us=round(capture_time * 1e6))

            path = Path(f"fifo-{index}")
            os.mkfifo(path)
            start_thread(write_periodically, lambda path=path: path.open("wb"), 1 / 15, make_depth_frame)
            rig_text += f'[[cameras]]\nbundle = "bundles/clients/nyc/camera-{index}"\npipe = "{path}"\n'
        Path("rig.toml").write_text(f"volume_min_meters = [-2, 0.1, -2]\nvolume_max_meters = [2, 3, 2]\n{rig_text}")
        Path("cameras.toml").write_text("".join(f"[[cameras]]\nindex = {index}\n{CAMERA_TABLE}" for index in (1, 2)))
        self.processes.append(start_process([VIEWCAST, "capture", "rig.toml"], "capture.log"))

    def _start_tracks(self):
        options = ["--live", "--format", "framed"]
        sender = self._start_publisher("track-voice", "audio", "send", *options, stdin=subprocess.PIPE)

        def make_samples(end_time):
            start_time = end_time - 0.02
            samples = TONE_BLOCK if self.site_secrets.includes_time(start_time) else SILENT_BLOCK
            return encode_framed_block(samples, start_time)

        start_thread(write_periodically, lambda: sender.stdin, 0.02, make_samples)
        with wave.open("duet.wav", "wb") as piece:
            piece.setparams((2, 2, 48_000, 0, "NONE", ""))
            piece.writeframes(50 * SILENT_BLOCK)
        viewer = ["--viewer-credential", get_credential("nyc", "viewer-lobby")]
        self._start_publisher("track-music", "music", "serve", "duet.wav", "--listen", PLAYER_PORT, *viewer)
        self._start_publisher("track-cues", "osc", "--listen", BRIDGE_PORT)
        self._start_publisher("track-recorder", "take", "recorder", "takes", *viewer)

    def list_secrets(self):
        return [self.site_secrets, self.camera_secrets]

    def run_air_command(self, *arguments):
        """Repeats the command until it exits with 0."""
        command = ["air", *arguments, f"http://127.0.0.1:{HTTP_PORT}"]
        wait_for_precondition(lambda: run_viewcast(*command, check=False).returncode == 0, json.dumps(command))

    def send_page_command(self, label):
        self.page.call_method("evaluate", PAGE_COMMAND_SCRIPT % label)

    def send_signal(self, signal_number):
        """To every publisher but the page."""
        for process in self.processes:
            process.send_signal(signal_number)

    def set_cut(self, is_cut):
        """Between every publisher and the gateway."""
        rules = f"ip saddr {PUBLISHER_IP} drop; ip daddr {PUBLISHER_IP} drop;" if is_cut else ""
        run_command(
            "nft", f"flush ruleset; table ip cut {{ chain c {{ type filter hook input priority 0; {rules} }}; }}"
        )
        self.page_proxy.set_cut(is_cut)
