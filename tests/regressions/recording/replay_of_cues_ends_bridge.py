"""Replayed cues leave the site's running bridge, which has their track's credential too.

In the control, the bridge that runs during the replay only receives.
"""

import time

from harness import osc_studio as osc
from harness import single_studio as studio
from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, run_viewcast, start_process


def check_replay():
    studio.write_bundles("camera_count = 0")
    studio.start_gateway()
    receiver = osc.PacketReceiver()
    bridge = osc.start_bridge()
    options = [*studio.get_connection_options("viewer-recorder"), "--track=studio/cues", "--duration-s=3"]
    recorder = start_process([VIEWCAST, "record", "cues.mcap", *options], "record.log")
    studio.wait_for_log("record", "connected")
    for _ in range(3):
        time.sleep(0.5)
        osc.send_packet(osc.encode_message("/go"))
    require_condition(recorder.wait() == 0, studio.read_log("record"))
    if IS_CONTROL:
        bridge.terminate()
        bridge.wait()
        options = ["--viewer-credential", studio.get_credential("viewer-lobby"), "--send-to", osc.RECEIVER_PORT]
        bridge = start_process([VIEWCAST, "osc", "--gateway", studio.GATEWAY_ADDRESS, *options], "output.log")
        studio.wait_for_log("output", "connected")
    receiver.arrivals.clear()
    track_option = f"--track=studio/cues={studio.get_credential('track-cues')}"
    run_viewcast("replay", "cues.mcap", "--gateway", studio.GATEWAY_ADDRESS, track_option)
    time.sleep(1)
    cue_count = len(receiver.list_packets("/go"))
    return cue_count == 3, "3 cues", f"{cue_count}; the bridge's exit code is {bridge.poll()}"


run_case(check_replay)
