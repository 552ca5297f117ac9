"""An edge whose uplink is full keeps sending upper layers to native viewers, and they lose layer 0 instead.

The edge has a 50 Mbps line and states uplink_mbps = 50. 12 native viewers need 29 Mbps for layer 0, and 144 Mbps for
both layers. docs/public-show.md: an edge that runs short of uplink "first withholds upper layers from all its viewers".
The control gives the edge 500 Mbps.
"""

import time
from collections import Counter

from harness.case import IS_CONTROL, run_case
from harness.public_show import (
    CORES,
    FIRST_EDGE_HTTP_PORT,
    FIRST_EDGE_PORT,
    FRAMES_PER_SECOND,
    EdgePlan,
    Show,
    ShowPlan,
    limit_uplinks,
)

VIEWER_COUNT = 12
WINDOW_S = 20


def run_show():
    uplink_mbps = 500 if IS_CONTROL else 50
    edges = [EdgePlan(CORES[:1], uplink_mbps=uplink_mbps)]
    limit_uplinks([(uplink_mbps, 30, [FIRST_EDGE_PORT, FIRST_EDGE_HTTP_PORT])])
    with Show(ShowPlan(edges, studio_count=1, camera_count=6, layer_mbps=[0.6, 2.4], studio_cores=CORES[1:2])) as show:
        show.start_all()
        start_time = time.monotonic() + 2
        window_times = (start_time + 15, start_time + 15 + WINDOW_S)
        credential_path = next(show.directory.glob("bundles/**/edges0/viewer-native/credential.pem"))
        ranking = [f"studio0/{index}" for index in range(6)]
        show.start_native_viewers(
            "viewers", credential_path, [FIRST_EDGE_PORT], VIEWER_COUNT, window_times[1], ranking, 4, CORES[2:]
        )
        seconds = [row for row in show.collect_native_viewers("viewers") if row["time_s"] > window_times[0]]
    counts = sum(seconds, Counter())
    print({name: count for name, count in counts.items() if name.startswith("refused")})
    expected_count = VIEWER_COUNT * 4 * FRAMES_PER_SECOND * len(seconds)
    frame_share = counts["frames"] / expected_count
    return (
        frame_share >= 0.95,
        "layer 0 of every stream",
        (
            f"the viewers got layer 0 of {frame_share:.1%} of the frames (limit: 95%), "
            f"and the upper layer of {counts['whole_frames'] / expected_count:.1%}"
        ),
    )


run_case(run_show, expected_failure="intermittent")
