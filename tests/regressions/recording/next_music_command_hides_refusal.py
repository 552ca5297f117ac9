"""`/viewcast/error` reports a refused command (docs/osc.md).

One bundle loads a piece that does not exist, and plays. The control omits `play`.
"""

from harness import osc_studio as osc
from harness import single_studio as studio
from harness.case import IS_CONTROL, run_case, wait_for_precondition, wait_until


def check_report():
    osc.write_piece("act1.wav", 30)
    studio.write_bundles("camera_count = 0")
    studio.start_gateway()
    studio.start_player("act1.wav")
    receiver = osc.PacketReceiver()
    osc.start_bridge()
    wait_for_precondition(lambda: receiver.list_packets("/viewcast/music/state"), "the first state")
    commands = [osc.encode_message("/viewcast/music/load", "act2"), osc.encode_message("/viewcast/music/play")]
    osc.send_packet(osc.encode_bundle(commands[:1] if IS_CONTROL else commands))
    studio.wait_for_log("player", "error: no piece has the name")
    errors = wait_until(lambda: receiver.list_packets("/viewcast/error"), 2)
    state = osc.read_player_state()
    return errors, "an error for the refused load", f"{len(errors)} errors; {state}"


run_case(check_report)
