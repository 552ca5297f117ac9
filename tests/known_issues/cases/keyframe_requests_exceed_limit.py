"""Eight viewers each turn every 0.5 s toward or away from an inter-coded camera with three layers. Half of them accept
partial frames.

Expected: after a burst of 4, the publisher asks each layer's encoder for a key frame in at most 1 frame of 6.
"""

import time

from harness.case import IS_CONTROL, require_condition, run_case
from harness.wan_space import WanSpace


def check_request_counts():
    space = WanSpace()
    space.add_mesh("ab")
    space.start_sites()
    layer_sizes = [10_000] if IS_CONTROL else [2000, 3000, 5000]
    space.start_cameras("a", layer_sizes=layer_sizes, keyframe_interval=0, keyframe_factor=2)
    space.start_cameras("b")
    logs = [space.open_viewer("a", ["b/0"], accepts_partial_frames=index % 2 == 1) for index in range(8)]
    logs[-1].require_frames("b/0")
    start_time = time.monotonic()
    for index in range(16 * 8):
        logs[index % 8].viewer.set_ranking(["a/0"])
        logs[(index + 4) % 8].viewer.set_ranking(["b/0"])
        time.sleep(1 / 8)
    requests = space.list_keyframe_requests("a", start_time)
    counts = [sum(flags) for flags in zip(*requests, strict=True)]
    require_condition(len(requests) > 200 and counts[0] > 5, f"only {len(requests)} frames with {counts} requests")
    limit = 4 + len(requests) // 6 + 1
    return max(counts) <= limit, f"at most {limit} requests for each layer in {len(requests)} frames", counts


run_case(check_request_counts, expected_failure="intermittent")
