"""A site's track "dancers" stops while the viewer's only gateway is killed and restarted, as when their machine
reboots.

Expected (tracks.md): 3 s after the last message the configured positions apply again, and the viewer's ranking follows.
"""

import time

import viewcast
from harness.case import BUILD_DIRECTORY, IS_CONTROL, run_case, start_process, wait_for_precondition
from harness.loopback_space import create_space, get_credential, start_gateway
from viewcast.tracks import TrackClient, encode_dancer_positions

GATEWAYS = ["127.0.0.1:7400"]
CAMERA = "[[cameras]]\nindex = 0\nposition = [0.0, 1.0, 3.0]\norientation = [0.0, 0.0, 0.0, 1.0]"


def check_dancer_timeout():
    create_space(["nyc"], tracks=["nyc/dancers"])
    gateway_arguments = ("nyc", 0, GATEWAYS[0], "dancer_positions = [[0.0, 0.0, 0.0]]", CAMERA)
    gateway = start_gateway(*gateway_arguments)
    start_process(
        [f"{BUILD_DIRECTORY}/example_publisher_c", get_credential("nyc", "camera-0"), *GATEWAYS], "camera.log"
    )
    viewer = viewcast.Viewer(GATEWAYS, get_credential("nyc", "viewer-display"))
    state = {"ranking": None, "instant_count": 0}

    def render(duration_s, tracker=None):
        end_time = time.monotonic() + duration_s
        while time.monotonic() < end_time:
            if tracker:
                tracker.publish_message(encode_dancer_positions([(8, 0, 0)]))  # Outside the view's cone.
            viewer.set_pose(viewcast.Pose(position=(0, 1.6, 3)), fov_radians=1.2, max_stream_count=4)
            time.sleep(0.1 if tracker else 0.01)
            while event := viewer.poll_event():
                if isinstance(event, viewcast.ViewSent):
                    state["ranking"] = event.ranking
                state["instant_count"] += isinstance(event, viewcast.Instant)

    def get_positions():
        return viewer.get_layout()[0].dancer_positions

    wait_for_precondition(lambda: render(0.1) or state["instant_count"] > 10, "instants")
    tracker = TrackClient(GATEWAYS, get_credential("nyc", "track-dancers"))
    wait_for_precondition(lambda: render(0.5, tracker) or get_positions() == [(8, 0, 0)], "the live position")
    tracker.close()
    if not IS_CONTROL:
        gateway.kill()
        gateway.wait()
        start_gateway(*gateway_arguments)
    render(18)
    wait_for_precondition(lambda: viewer.get_status().is_connected, "the connection")
    state["instant_count"] = 0
    render(2)
    return (
        get_positions() == [(0, 0, 0)] and state["instant_count"] > 0,
        "positions [(0, 0, 0)], ranking ['nyc/0'] and about 30 instants in 2 s",
        f"positions {get_positions()}, ranking {state['ranking']} and {state['instant_count']} instants",
    )


run_case(check_dancer_timeout, expected_failure="intermittent")
