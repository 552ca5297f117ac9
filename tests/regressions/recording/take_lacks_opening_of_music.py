"""A complete take has the music that was heard during it, and the cues that left during it.

One timed OSC bundle starts a take and the music. In the control, the take starts 2 s earlier. Two cues are sent 1.5 s
before the music, and only one of them has a time in the take.
"""

import time
from pathlib import Path

from harness import osc_studio as osc
from harness import single_studio as studio
from harness.case import IS_CONTROL, require_condition, run_case, run_viewcast


def check_take():
    osc.write_piece("duet.wav", 30)
    studio.write_bundles("camera_count = 0", deadline_ms=1000)
    studio.start_gateway()
    studio.start_player("duet.wav")
    osc.start_bridge()
    osc.start_recorder()
    play_time_s = time.time() + 4
    osc.send_packet(osc.encode_bundle([osc.encode_message("/viewcast/take/start")], play_time_s - 2 * IS_CONTROL))
    osc.send_packet(osc.encode_bundle([osc.encode_message("/viewcast/music/play")], play_time_s))
    time.sleep(max(play_time_s - 1.5 - time.time(), 0))
    osc.send_packet(osc.encode_bundle([osc.encode_message("/expired")], play_time_s - 3))
    osc.send_packet(osc.encode_bundle([osc.encode_message("/timed")], play_time_s + 0.5))
    time.sleep(3.5)
    stop = osc.run_take_command("stop")
    require_condition(stop.returncode == 0, stop.stdout)
    merge = run_viewcast("take", "merge", *Path("takes/on-air").iterdir(), "--output", "take.mcap")
    run_viewcast("export", "take.mcap", "take.wav")
    duration_s = osc.measure_tone_duration(Path("take.wav").read_bytes()[44:])
    cues = [address for address in ("/expired", "/timed") if address.encode() in Path("take.mcap").read_bytes()]
    expected_cues = ["/expired", "/timed"] if IS_CONTROL else ["/timed"]
    return (
        duration_s > osc.OPENING_DURATION_S - 0.05 and cues == expected_cues,
        f"the piece's opening tone of {osc.OPENING_DURATION_S} s, and the cues {expected_cues}",
        f"{duration_s} s and {cues}; {merge.stdout.splitlines()[-1]}",
    )


run_case(check_take)
