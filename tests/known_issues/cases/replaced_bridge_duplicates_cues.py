"""A site's second bridge replaces the first, and a cue leaves once (docs/osc.md).

A second bridge, as on a spare machine, has the same destination. The control stops the first bridge before that.
"""

import time

from harness import osc_studio as osc
from harness import single_studio as studio
from harness.case import IS_CONTROL, run_case, wait_for_precondition

SECOND_BRIDGE_PORT = 9002


def check_cue():
    studio.write_bundles("camera_count = 0")
    studio.start_gateway()
    receiver = osc.PacketReceiver()
    first_bridge = osc.start_bridge("first")
    if IS_CONTROL:
        first_bridge.terminate()
        first_bridge.wait()
    osc.start_bridge("second", "--listen", SECOND_BRIDGE_PORT)
    time.sleep(2)
    osc.send_packet(osc.encode_message("/go"), SECOND_BRIDGE_PORT)
    wait_for_precondition(lambda: receiver.list_packets("/go"), "the cue")
    time.sleep(1)
    cue_count = len(receiver.list_packets("/go"))
    return cue_count == 1, "the cue once", f"{cue_count} times; the first bridge's exit code is {first_bridge.poll()}"


run_case(check_cue, expected_failure="intermittent")
