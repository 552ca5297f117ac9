"""Each cue leaves a bridge (docs/osc.md).

1,024 cues, one for each channel of a lighting desk, have the same time. The line to the desk has 5 Mbit/s and loses
nothing. In the control, 128 cues have that time.
"""

import time

from harness import osc_studio as osc
from harness import single_studio as studio
from harness.case import IS_CONTROL, require_condition, require_feature, run_case, run_command, wait_until

BUNDLE_SIZE = 128
CUE_COUNT = 128 if IS_CONTROL else 1024


def check_cues():
    for command in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 5mbit",
        "qdisc add dev lo parent 1:1 pfifo limit 10000",
        f"filter add dev lo parent 1: u32 match ip dport {osc.RECEIVER_PORT} 0xffff flowid 1:1",
    ):
        require_feature("the qdisc htb and the filter u32", "tc", *command.split())
    studio.write_bundles("camera_count = 0")
    studio.start_gateway()
    receiver = osc.PacketReceiver()
    osc.start_bridge("bridge", "--kbps=1000")
    due_time_s = time.time() + 3
    messages = [osc.encode_message("/dmx", str(index)) for index in range(CUE_COUNT)]
    for index in range(0, CUE_COUNT, BUNDLE_SIZE):
        osc.send_packet(osc.encode_bundle(messages[index : index + BUNDLE_SIZE], due_time_s))
    wait_until(lambda: len(receiver.list_packets("/dmx")) == CUE_COUNT, 5)
    require_condition(",d0)" in run_command("ss", "-uamH", f"sport = {osc.RECEIVER_PORT}").stdout, "the receiver drops")
    cue_count, error_count = (len(receiver.list_packets(address)) for address in ("/dmx", "/viewcast/error"))
    return cue_count == CUE_COUNT, f"{CUE_COUNT} cues", f"{cue_count} cues and {error_count} errors"


run_case(check_cues)
