"""A browser ranks six figure streams of 5 Mbps in all, and its link falls to 2 Mbps.

Expected (browser.md): upper layers and then the lowest ranks are dropped, so the top stream keeps its frame rate.
"""

import time

from harness.browser import HTTP_PORT, STUDIO_URL, Page, start_studio
from harness.case import IS_CONTROL, require_programs, run_case, run_command, wait_for_precondition


def check_delivery():
    require_programs("tc")
    run_command("ip", "link", "set", "lo", "mtu", 1500)
    start_studio(camera_count=6, image_height=360, deadline_ms=300)
    page = Page(f"{STUDIO_URL}/healthz")
    page.start_recording_viewer([f"a/{index}" for index in range(6)])
    wait_for_precondition(lambda: len(page.record_layer_counts(2)) >= 28, "the full frame rate")
    for command in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 10gbit",
        f"qdisc add dev lo parent 1:1 tbf rate {200 if IS_CONTROL else 2}mbit burst 16k latency 50ms",
        f"filter add dev lo parent 1: protocol ip u32 match ip sport {HTTP_PORT} 0xffff flowid 1:1",
    ):
        run_command("tc", *command.split())
    time.sleep(5)
    frame_count = len(page.record_layer_counts(10))
    return frame_count >= 120, "120 of 150 frames of the top stream", frame_count


run_case(check_delivery, expected_failure="intermittent")
