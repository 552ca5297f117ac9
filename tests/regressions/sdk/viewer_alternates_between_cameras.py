"""`viewcast viewer --stream a/0 a/1` without any fault, where ffmpeg feeds a/0 at 15 fps and a/1 at 30 fps (-g 7 each).

Expected: the output has the top-ranked camera, which is healthy throughout; a lower rank stands in only for a missing
one.
"""

import itertools
import time

from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, start_process
from harness.clients import read_picture_widths
from harness.inter_coded_pipe import make_ffmpeg_camera_command
from harness.loopback_space import get_connection_options, start_single_site

RATES = (15, 15 if IS_CONTROL else 30)
WIDTHS = (160, 176)


def check_case():
    start_single_site()
    time.sleep(2.5)
    for index, (rate, width) in enumerate(zip(RATES, WIDTHS, strict=True)):
        start_process(
            make_ffmpeg_camera_command(
                f"testsrc2=rate={rate}:size={width}x90",
                "-preset veryfast -tune zerolatency -g 7",
                get_connection_options("a", f"camera-{index}"),
            ),
            "camera.log",
        )
    time.sleep(5)
    arguments = [
        "viewer",
        *get_connection_options("a", "viewer-display"),
        "--stream",
        "a/0",
        "a/1",
        "--output",
        "output.h264",
    ]
    viewer = start_process([VIEWCAST, *arguments], "viewer.log")
    time.sleep(15)
    viewer.kill()
    widths = read_picture_widths("output.h264")
    require_condition(len(widths) > 100, f"the output has only {len(widths)} pictures")
    switch_count = len(list(itertools.groupby(widths))) - 1
    got = f"{widths.count(WIDTHS[0])} of a/0 and {widths.count(WIDTHS[1])} of a/1, with {switch_count} switches"
    return (
        switch_count <= 6 and widths.count(WIDTHS[0]) > 180,
        "about 220 pictures of a/0 in 15 s, with at most 6 switches",
        got,
    )


run_case(check_case)
