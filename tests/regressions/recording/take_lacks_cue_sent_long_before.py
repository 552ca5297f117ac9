"""A take has each timed cue that is due in it once, and a replay sends them in order.

The cues are sent 3 s before the take, one of them 1.5 s before it. One is due before the take, and one an hour later.
In the control, the take starts before they are sent, and those two are omitted.
"""

import time
from pathlib import Path

from harness import osc_studio as osc
from harness import single_studio as studio
from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, run_viewcast, start_process, wait_until

# By address, from the start of the take.
DUE_TIMES_S = {"/first": 0.5, "/second": 1.5, "/third": 2.5}
OUTSIDE_TIMES_S = {"/expired": -2, "/later": 3600}


def record_take():
    bridge = osc.start_bridge()
    osc.start_recorder()
    if IS_CONTROL:
        osc.run_take_command("start")
    start_time_s = time.time() + 3
    cues = {
        address: osc.encode_bundle([osc.encode_message(address)], start_time_s + offset_s)
        for address, offset_s in (DUE_TIMES_S | ({} if IS_CONTROL else OUTSIDE_TIMES_S)).items()
    }
    late_cue = cues.pop("/second")
    osc.send_packet(osc.encode_bundle(cues.values()))
    if not IS_CONTROL:
        osc.send_packet(osc.encode_bundle([osc.encode_message("/viewcast/take/start")], start_time_s))
    time.sleep(max(start_time_s - 1.5 - time.time(), 0))
    osc.send_packet(late_cue)
    time.sleep(max(start_time_s + 2.5 - time.time(), 0))
    stop = osc.run_take_command("stop")
    require_condition(stop.returncode == 0, stop.stdout)
    bridge.terminate()
    bridge.wait()
    run_viewcast("take", "merge", *Path("takes/on-air").iterdir(), "--output", "take.mcap")


def check_take():
    studio.write_bundles("camera_count = 0")
    studio.start_gateway()
    record_take()
    content = Path("take.mcap").read_bytes()
    counts = {address: content.count(address.encode()) for address in DUE_TIMES_S | OUTSIDE_TIMES_S}
    expected_counts = {address: int(address in DUE_TIMES_S) for address in counts}
    if counts != expected_counts:
        return False, f"the counts {expected_counts}", str(counts)
    receiver = osc.PacketReceiver()
    options = ["--viewer-credential", studio.get_credential("viewer-recorder"), "--send-to", osc.RECEIVER_PORT]
    start_process([VIEWCAST, "osc", "--gateway", studio.GATEWAY_ADDRESS, *options], "output.log")
    studio.wait_for_log("output", "connected")
    track_option = f"--track=studio/cues={studio.get_credential('track-cues')}"
    run_viewcast("replay", "take.mcap", "--gateway", studio.GATEWAY_ADDRESS, track_option)
    wait_until(lambda: len(receiver.arrivals) == len(DUE_TIMES_S), 15)
    addresses = [packet.partition(b"\0")[0].decode() for _, packet in receiver.arrivals]
    return addresses == list(DUE_TIMES_S), f"the replayed cues {list(DUE_TIMES_S)}", str(receiver.arrivals)


run_case(check_take)
