"""A cue leaves once (docs/osc.md), also one that waits for its time while a spare bridge replaces the first.

The spare has its own state file, as on another machine. The control starts no spare.
"""

import shutil
import time

from harness import osc_studio as osc
from harness import single_studio as studio
from harness.case import IS_CONTROL, VIEWCAST, run_case, start_process


def check_cue():
    studio.write_bundles("camera_count = 0")
    studio.start_gateway()
    receiver = osc.PacketReceiver()
    osc.start_bridge("first")
    osc.send_packet(osc.encode_bundle([osc.encode_message("/go")], time.time() + 4))
    time.sleep(1)
    if not IS_CONTROL:
        viewer_path = shutil.copy(studio.get_credential("viewer-lobby"), "spare.pem")
        options = ["--listen=9002", "--viewer-credential", viewer_path, "--send-to", osc.RECEIVER_PORT, "--echo"]
        start_process([VIEWCAST, "osc", *studio.get_connection_options("track-cues"), *options], "spare.log")
    time.sleep(4)
    cue_count, error_count = (len(receiver.list_packets(address)) for address in ("/go", "/viewcast/error"))
    return cue_count == 1, "the cue once", f"{cue_count} times, and {error_count} messages to /viewcast/error"


run_case(check_cue)
