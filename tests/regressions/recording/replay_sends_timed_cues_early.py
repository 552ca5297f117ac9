"""A replayed cue leaves at its time in the recording.

The cue /second has a time 2 s after the cue /first, and is sent with it. In the control it is sent at that time.
"""

import time

from harness import osc_studio as osc
from harness import single_studio as studio
from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, run_viewcast, start_process

INTERVAL_S = 2


def measure_interval(receiver):
    require_condition(len(receiver.arrivals) == 2, f"expected two cues, got {receiver.arrivals}")
    (first_time_s, _), (second_time_s, _) = receiver.arrivals
    receiver.arrivals.clear()
    return second_time_s - first_time_s


def check_replay():
    studio.write_bundles("camera_count = 0")
    studio.start_gateway()
    receiver = osc.PacketReceiver()
    bridge = osc.start_bridge()
    options = [*studio.get_connection_options("viewer-recorder"), "--track=studio/cues", "--duration-s=4"]
    recorder = start_process([VIEWCAST, "record", "cues.mcap", *options], "record.log")
    studio.wait_for_log("record", "connected")
    time.sleep(0.5)
    osc.send_packet(osc.encode_message("/first"))
    time.sleep(INTERVAL_S * IS_CONTROL)
    osc.send_packet(osc.encode_bundle([osc.encode_message("/second")], time.time() + INTERVAL_S * (not IS_CONTROL)))
    require_condition(recorder.wait() == 0, studio.read_log("record"))
    live_interval_s = measure_interval(receiver)
    bridge.terminate()
    bridge.wait()
    options = ["--viewer-credential", studio.get_credential("viewer-lobby"), "--send-to", osc.RECEIVER_PORT]
    start_process([VIEWCAST, "osc", "--gateway", studio.GATEWAY_ADDRESS, *options], "output.log")
    studio.wait_for_log("output", "connected")
    track_option = f"--track=studio/cues={studio.get_credential('track-cues')}"
    run_viewcast("replay", "cues.mcap", "--gateway", studio.GATEWAY_ADDRESS, track_option)
    time.sleep(INTERVAL_S)
    interval_s = measure_interval(receiver)
    return abs(interval_s - live_interval_s) < 0.5, f"an interval of {live_interval_s:.2f} s", f"{interval_s:.2f} s"


run_case(check_replay)
