"""Compares `viewcast plan` with the space that it records."""

import json

from harness.case import run_viewcast
from harness.wan_space import WanSpace

UPLINK_MBPS = 6


def start_thin_space(camera_count):
    space = WanSpace()
    space.add_mesh(["a", "b"], delay_ms=30, camera_count=camera_count, uplink_mbps=UPLINK_MBPS)
    space.limit_rate("a", UPLINK_MBPS)
    space.start_sites()
    return space


def run_plan(space, **options):
    url = f"http://127.0.0.1:{space.get_http_port('b', 0)}"
    return run_viewcast("plan", url, "--record-s", 5, "--seeds", 2, "--sites", "a", "--json", **options)


def check_planned_quality(space):
    """Returns the result of a case that expects the plan's present quality to be that of the viewers at "b"."""
    quality = space.read_status("b")["gateways"][0]["quality"]
    planned_quality = json.loads(run_plan(space).stdout)["baseline"]["view_quality"]
    return abs(planned_quality - quality) < 0.3, f"about the real quality of {quality}", planned_quality
