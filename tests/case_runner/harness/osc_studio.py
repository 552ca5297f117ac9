"""OSC bridges and a recorder for the studio of single_studio.py, and a piece whose loudness states its position."""

import array
import math
import socket
import struct
import time
import wave
from pathlib import Path

from harness import single_studio as studio
from harness.case import VIEWCAST, run_viewcast, start_process, start_thread, wait_for_precondition

BRIDGE_PORT = 9000
RECEIVER_PORT = 9001
NTP_EPOCH_OFFSET_S = 2_208_988_800
SAMPLES_PER_SECOND = 48_000
OPENING_DURATION_S = 1


def encode_message(address, *texts):
    fields = (address, "," + "s" * len(texts), *texts)
    return b"".join(field.encode() + bytes(4 - len(field.encode()) % 4) for field in fields)


def encode_bundle(messages, unix_time_s=None):
    time_tag = 1 if unix_time_s is None else int((unix_time_s + NTP_EPOCH_OFFSET_S) * 2**32)
    elements = b"".join(struct.pack(">I", len(message)) + message for message in messages)
    return b"#bundle\0" + struct.pack(">Q", time_tag) + elements


def send_packet(packet, port=BRIDGE_PORT):
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.sendto(packet, ("127.0.0.1", port))


class PacketReceiver:
    """Collects (Unix time, packet) of each datagram to RECEIVER_PORT."""

    def __init__(self):
        self.arrivals = []
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
        self._socket.bind(("127.0.0.1", RECEIVER_PORT))
        start_thread(self._receive_packets)

    def _receive_packets(self):
        while packet := self._socket.recv(65_536):
            self.arrivals.append((time.time(), packet))

    def list_packets(self, address):
        return [packet for _, packet in self.arrivals if packet.startswith(f"{address}\0".encode())]


def start_bridge(name="bridge", *options):
    viewer_options = ["--viewer-credential", studio.get_credential("viewer-lobby"), "--send-to", RECEIVER_PORT]
    arguments = [VIEWCAST, "osc", *studio.get_connection_options("track-cues"), *viewer_options, "--echo", *options]
    process = start_process(arguments, f"{name}.log")
    for client_name in ("track-cues", "viewer-lobby"):
        studio.wait_for_log(name, f"{client_name}.*: connected")
    return process


def list_take_arguments(track_name, *arguments):
    viewer_option = f"--viewer-credential={studio.get_credential('viewer-recorder')}"
    return ["take", *arguments, viewer_option, *studio.get_connection_options(f"track-{track_name}")]


def run_take_command(*arguments):
    return run_viewcast(*list_take_arguments("take", *arguments), check=False)


def start_recorder():
    start_process([VIEWCAST, *list_take_arguments("recorder", "recorder", "takes")], "recorder.log")
    wait_for_precondition(lambda: "idle" in run_take_command("status").stdout, "the recorder")


def read_player_state():
    return run_viewcast("music", "status").stdout.splitlines()[0]


def restart_player(previous_player, path):
    """Waits for the exit of previous_player, which has been signalled."""
    previous_player.wait()
    Path("player.log").unlink()
    studio.start_player(path)


def write_piece(path, duration_s, samples_per_second=SAMPLES_PER_SECOND):
    """The piece is a tone for OPENING_DURATION_S, and then silence."""
    indexes = range(OPENING_DURATION_S * samples_per_second)
    tone = array.array("h", (int(8000 * math.sin(2 * math.pi * 440 * index / samples_per_second)) for index in indexes))
    Path(path).parent.mkdir(exist_ok=True)
    with wave.open(path, "wb") as piece:
        piece.setparams((1, 2, samples_per_second, 0, "NONE", ""))
        piece.writeframes(tone.tobytes() + bytes(2 * (duration_s - OPENING_DURATION_S) * samples_per_second))


def measure_tone_duration(stereo_bytes):
    """Returns the seconds of the blocks of 10 ms in which the piece's tone sounds."""
    samples = array.array("h", stereo_bytes[: len(stereo_bytes) // 4 * 4])
    block_size = 2 * SAMPLES_PER_SECOND // 100
    return sum(max(samples[index : index + block_size]) > 4000 for index in range(0, len(samples), block_size)) / 100
