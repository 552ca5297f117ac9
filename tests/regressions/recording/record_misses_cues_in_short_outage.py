"""`record` takes another site's cues. The link is down for 4 s, twice the default `--max-gap-s`, and the take's last
7 cues are lost in that time.

Expected (recording.md): it has every cue, or exits with 1. The control has no outage.
"""

import time

from harness.case import IS_CONTROL, VIEWCAST, run_case, run_viewcast, start_process
from harness.inter_coded_take import start_two_sites
from viewcast.tracks import TrackClient


def publish_cues(publisher, cue_count):
    for _ in range(cue_count):
        publisher.publish_message(b"cue", capture_time_us=publisher.get_time_us())
        time.sleep(0.5)


def check_case():
    space = start_two_sites()
    publisher = TrackClient(space.get_addresses("b"), space.get_credential("track", "b", "cues"))
    time.sleep(2)
    options = [*space.get_connection_options("viewer", "a", "recorder"), "--duration-s", 11, "--track", "b/cues"]
    recorder = start_process([VIEWCAST, "record", "take.mcap", *options], "record.log")
    time.sleep(2)
    publish_cues(publisher, 1)
    space.set_link("a", "b", 40, loss_ratio=0 if IS_CONTROL else 1)
    time.sleep(0.5)
    publish_cues(publisher, 7)
    space.set_link("a", "b", 40)
    exit_code = recorder.wait()
    summary = run_viewcast("replay", "take.mcap").stdout.splitlines()[-1]
    is_correct = exit_code == (0 if " 8 messages" in summary else 1)
    return is_correct, "8 messages, or else the exit code 1", f"{summary}, and the exit code {exit_code}"


run_case(check_case)
