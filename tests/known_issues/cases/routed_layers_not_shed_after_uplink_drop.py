"""Four layered inter-coded cameras (57 Mbps) flow when a reload lowers uplink_limit_mbps to 36.

Expected: the layers that no longer fit are refused for bandwidth, and the status names the full line.
"""

import signal
import time
from pathlib import Path

from harness.case import IS_CONTROL, require_condition, run_case
from harness.wan_space import WanSpace

SAMPLE_COUNT = 10


def check_admission():
    initial_mbps = 36 if IS_CONTROL else 100
    space = WanSpace()
    space.add_mesh(
        "ab", delay_ms=1, camera_count=4, uplink_mbps=initial_mbps, site_keys=f"uplink_limit_mbps = {initial_mbps}"
    )
    space.start_sites()
    space.start_cameras("a", layer_sizes=[18_000, 90_000], keyframe_interval=30, keyframe_factor=3.3)
    time.sleep(6)
    space.open_viewer("b", [f"a/{index}" for index in range(4)], accepts_partial_frames=True)
    time.sleep(8)
    use_mbps = space.read_status("a")["gateways"][0]["uplink_use_mbps"]
    require_condition(use_mbps > (10 if IS_CONTROL else 50), f"only {use_mbps} Mbps flow at first")
    path = Path("a-0.toml")
    path.write_text(path.read_text().replace("uplink_limit_mbps = 100", "uplink_limit_mbps = 36"))
    space.processes["a-0"].send_signal(signal.SIGHUP)
    time.sleep(35)
    overload_count = diagnosis_count = 0
    for _ in range(SAMPLE_COUNT):
        status = space.read_status("a")
        overload_count += status["gateways"][0]["uplink_use_mbps"] > 1.1 * 36
        diagnosis_count += any(problem["kind"].endswith("link_full") for problem in status["problems"])
    return (
        overload_count <= 2 and diagnosis_count >= SAMPLE_COUNT - 2,
        "grants that fit 36 Mbps, and a problem that names the full line",
        f"grants above 40 Mbps in {overload_count} of {SAMPLE_COUNT} samples, the full line named in {diagnosis_count}",
    )


run_case(check_admission, expected_failure="intermittent")
