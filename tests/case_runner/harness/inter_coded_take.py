"""Records and replays cameras of the site "b" that make key frames only on request, as docs/encoders.md advises."""

import time

from harness.case import VIEWCAST, run_viewcast, start_process
from harness.wan_space import WanSpace


def start_two_sites(camera_count=1):
    space = WanSpace()
    space.add_mesh(["a", "b"], delay_ms=40, camera_count=camera_count)
    space.start_sites()
    time.sleep(3)
    return space


def start_recorder(space, streams, duration_s):
    options = [*space.get_connection_options("viewer", "b", "recorder"), "--max-gap-s", duration_s]
    command = [VIEWCAST, "record", "take.mcap", *options, "--duration-s", duration_s, "--stream", *streams]
    return start_process(command, "record.log")


def count_recorded_frames(stream):
    lines = run_viewcast("replay", "take.mcap").stdout.splitlines()
    return sum(int(line.split()[1]) for line in lines if line.startswith(f"{stream}:"))


def start_replay(space):
    options = ["--gateway", f"b={space.get_addresses('b')[0]}", "--credentials", "space/credentials"]
    return start_process([VIEWCAST, "replay", "take.mcap", *options], "replay.log")
