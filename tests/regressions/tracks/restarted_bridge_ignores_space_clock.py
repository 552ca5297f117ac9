"""An OSC bridge holds a cue that is due in 20 s. It crashes, and restarts on a machine whose clock is an hour ahead.

Expected (docs/osc.md): the restarted bridge sends the cue at its time, which is on the clock of the space.
"""

import socket
import struct
import time
from pathlib import Path

from harness import single_studio as studio
from harness.case import IS_CONTROL, VIEWCAST, compile_shim, run_case, start_process, wait_for_precondition

SECONDS_FROM_1900_TO_1970 = 2_208_988_800
CUE = b"/blackout\0\0\0,\0\0\0"


def start_bridge(name, *command_prefix):
    viewer_options = ["--viewer-credential", studio.get_credential("viewer-lobby"), "--send-to", "9001", "--echo"]
    arguments = [*command_prefix, VIEWCAST, "osc", *studio.get_connection_options("track-cues"), *viewer_options]
    process = start_process(arguments, f"{name}.log")
    for client_name in ("track-cues", "viewer-lobby"):
        studio.wait_for_log(name, f"{client_name}.*: connected")
    return process


def check():
    shim_path = compile_shim("clock_offsets")
    Path("offsets").write_bytes(struct.pack("3q", 0, 0, 0 if IS_CONTROL else 3600 * 10**9))
    studio.write_bundles()
    studio.start_gateway()
    receiver = socket.socket(type=socket.SOCK_DGRAM)
    receiver.bind(("127.0.0.1", 9001))
    bridge = start_bridge("first")
    due_time_s = time.time() + 20
    time_tag = int((due_time_s + SECONDS_FROM_1900_TO_1970) * 2**32)
    receiver.sendto(b"#bundle\0" + struct.pack(">QI", time_tag, len(CUE)) + CUE, ("127.0.0.1", 9000))
    wait_for_precondition(Path(studio.get_credential("viewer-lobby") + ".cues-9001").exists, "the stored cue")
    bridge.kill()
    bridge.wait()
    start_bridge("second", "env", f"LD_PRELOAD={shim_path}", "CLOCK_OFFSETS=offsets")
    receiver.settimeout(40)
    packet = receiver.recv(1000)
    delay_s = time.time() - due_time_s
    return packet == CUE and delay_s > -0.1, "the cue, not before its time", f"{packet!r} at {delay_s:+.2f} s"


run_case(check)
