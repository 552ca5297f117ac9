"""`viewcast viewer` writes the best-ranked stream, and lower ranks only stand in for a missing higher one.

With `--sync-scope independent`, the ranking "nyc/0 lon/0" is replaced by "syd/0", whose camera sends a key frame every
3 s and takes no requests. Until that key frame the old view stays in effect, so the output must stay with nyc/0.
In the control, the viewer has the default scope.
"""

import itertools
import struct
import subprocess
import time
from pathlib import Path

from harness.capture_rig import get_options, start_studios
from harness.case import (
    IS_CONTROL,
    VIEWCAST,
    require_condition,
    run_case,
    start_process,
    start_thread,
    wait_for_precondition,
)

HEADER = struct.Struct("<IBBH")


def start_camera(site, keyframe_interval):
    payload = site.encode().ljust(1000)
    frames = (HEADER.pack(len(payload), 1, index == 0, 0) + payload for index in range(keyframe_interval))
    Path(site).write_bytes(b"".join(frames))
    options = [*get_options(site, "camera-0"), "--input", site, "--format", "framed", "--loop"]
    start_process([VIEWCAST, "camera", *options], "cameras.log")


def read_output(output, sites):
    while header := output.read(HEADER.size):
        sites.append(output.read(HEADER.unpack(header)[0])[:3].decode())


def check_output():
    start_studios(dict.fromkeys(("nyc", "lon", "syd"), "camera_count = 1"))
    for site, keyframe_interval in (("nyc", 1), ("lon", 1), ("syd", 45)):
        start_camera(site, keyframe_interval)
    time.sleep(4)
    options = [*get_options("nyc", "viewer-display"), "--rankings-from-stdin", "--format", "framed"]
    options += ["--output", "-", "--sync-scope", "space" if IS_CONTROL else "independent"]
    viewer = start_process([VIEWCAST, "viewer", *options], "viewer.log", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    sites = []
    start_thread(read_output, viewer.stdout, sites)

    def set_ranking(line):
        viewer.stdin.write(f"{line}\n".encode())
        viewer.stdin.flush()

    switch_count = 0
    for _ in range(3):
        set_ranking("nyc/0 lon/0")
        wait_for_precondition(lambda: sites[-15:] == ["nyc"] * 15, "15 frames of nyc/0")
        start_index = len(sites) - 1
        set_ranking("syd/0")
        wait_for_precondition(lambda: sites[-1] == "syd", "a frame of syd/0")
        print(*sites[start_index:])
        switch_count += sum(pair == ("nyc", "lon") for pair in itertools.pairwise(sites[start_index:]))
    require_condition(viewer.poll() is None, "the viewer has exited")
    return (
        switch_count <= 3,
        "at most 3 times",
        (f"the output left nyc/0 for the lower rank lon/0 {switch_count} times in 3 view changes"),
    )


run_case(check_output)
