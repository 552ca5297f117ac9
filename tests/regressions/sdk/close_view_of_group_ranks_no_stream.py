"""A studio has 16 dancers in a circle. A viewer looks at each one's head from 1 m, with a picture of 0.5 rad.

Expected (ranking.md: only dancers outside the picture get no rank): no view has an empty ranking.
The control has 8 dancers.
"""

import math

import viewcast
from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.loopback_space import (
    GATEWAY_ADDRESS,
    TIME_TABLE,
    create_space,
    format_camera_ring,
    get_credential,
    start_gateway,
)

DANCER_COUNT = 8 if IS_CONTROL else 16


def rank_streams(angle):
    """Returns the first ranking of a new viewer, which looks outward from a radius of 1 m."""
    yaw = angle + math.pi
    position = (math.sin(angle), 1.55, math.cos(angle))
    pose = viewcast.Pose(position=position, orientation=(0, math.sin(yaw / 2), 0, math.cos(yaw / 2)))
    with viewcast.Viewer([GATEWAY_ADDRESS], get_credential("a", "viewer-display")) as viewer:
        wait_for_precondition(viewer.get_layout, "the layout")
        viewer.set_pose(pose, fov_radians=0.5, max_stream_count=4, aspect_ratio=16 / 9)
        while event := viewer.wait_for_event(2):
            if isinstance(event, viewcast.ViewSent):
                return event.ranking
    return []


def check_close_views():
    angles = [index * math.tau / DANCER_COUNT for index in range(DANCER_COUNT)]
    positions = [[2 * math.sin(angle), 0, 2 * math.cos(angle)] for angle in angles]
    create_space(["a"])
    start_gateway("a", 0, GATEWAY_ADDRESS, f"dancer_positions = {positions}", TIME_TABLE + format_camera_ring(8))
    indexes = [index for index, angle in enumerate(angles) if not rank_streams(angle)]
    return not indexes, "a stream for the view of each dancer", f"none for the dancers {indexes}"


run_case(check_close_views)
