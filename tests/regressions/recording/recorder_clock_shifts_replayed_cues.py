"""A replayed cue leaves at its time in the recording, whatever the wall clock of the recording machine.

That clock is 3 s behind the space's. /second has a time 0.3 s after /first. In the control the clock is right.
"""

import os
import struct
import time
from pathlib import Path

from harness import osc_studio as osc
from harness import single_studio as studio
from harness.case import IS_CONTROL, VIEWCAST, compile_shim, require_condition, run_case, run_viewcast, start_process

INTERVAL_S = 0.3
CLOCK_OFFSET_S = -3


def check_replay():
    Path("offsets").write_bytes(struct.pack("3q", 0, 0, 0 if IS_CONTROL else CLOCK_OFFSET_S * 10**9))
    environment = os.environ | {"LD_PRELOAD": str(compile_shim("clock_offsets")), "CLOCK_OFFSETS": "offsets"}
    studio.write_bundles("camera_count = 0")
    studio.start_gateway()
    bridge = osc.start_bridge()
    options = [*studio.get_connection_options("viewer-recorder"), "--track=studio/cues", "--duration-s=3"]
    recorder = start_process([VIEWCAST, "record", "cues.mcap", *options], "record.log", env=environment)
    studio.wait_for_log("record", "connected")
    time.sleep(0.5)
    osc.send_packet(osc.encode_message("/first"))
    osc.send_packet(osc.encode_bundle([osc.encode_message("/second")], time.time() + INTERVAL_S))
    require_condition(recorder.wait() == 0, studio.read_log("record"))
    bridge.terminate()
    bridge.wait()
    receiver = osc.PacketReceiver()
    options = ["--viewer-credential", studio.get_credential("viewer-lobby"), "--send-to", osc.RECEIVER_PORT]
    start_process([VIEWCAST, "osc", "--gateway", studio.GATEWAY_ADDRESS, *options], "output.log")
    studio.wait_for_log("output", "connected")
    track_option = f"--track=studio/cues={studio.get_credential('track-cues')}"
    run_viewcast("replay", "cues.mcap", "--gateway", studio.GATEWAY_ADDRESS, track_option)
    time.sleep(INTERVAL_S - CLOCK_OFFSET_S + 0.5)
    require_condition(len(receiver.arrivals) == 2, f"expected two cues, got {receiver.arrivals}")
    interval_s = receiver.arrivals[1][0] - receiver.arrivals[0][0]
    return abs(interval_s - INTERVAL_S) < 0.5, f"an interval of {INTERVAL_S} s", f"{interval_s:.2f} s"


run_case(check_replay)
