"""`record` has the music that is heard while it runs.

The lead is 1.9 s. The recorder starts while the piece's opening tone is sent, and before it is heard. In the
control, it starts before the tone is sent.
"""

import time
from pathlib import Path

from harness import osc_studio as osc
from harness import single_studio as studio
from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, run_viewcast, start_process

LEAD_S = 1.9


def check_recording():
    osc.write_piece("duet.wav", 30)
    studio.write_bundles("camera_count = 0", deadline_ms=1700)
    studio.start_gateway()
    studio.start_player("duet.wav")
    play_time_s = time.time() + 4
    run_viewcast("music", "play", "--at", f"{play_time_s:.3f}")
    time.sleep(max(play_time_s - LEAD_S + (-1.5 if IS_CONTROL else 0.4) - time.time(), 0))
    options = [*studio.get_connection_options("viewer-recorder"), "--track=*/*", "--duration-s=4"]
    recorder = start_process([VIEWCAST, "record", "music.mcap", *options], "record.log")
    studio.wait_for_log("record", "connected")
    # On a busy machine, the recorder may start after the tone has begun to play.
    expected_s = osc.OPENING_DURATION_S - max(time.time() - play_time_s, 0)
    require_condition(recorder.wait() == 0, studio.read_log("record"))
    run_viewcast("export", "music.mcap", "music.wav")
    duration_s = osc.measure_tone_duration(Path("music.wav").read_bytes()[44:])
    return duration_s > expected_s - 0.05, f"a tone of {expected_s} s", f"{duration_s} s"


run_case(check_recording)
