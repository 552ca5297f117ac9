"""A display orbits for 0.5 s and rests, so it has no new pose to set. A dancer walks, and the uplink carries 3 streams.

Expected: from 4 s later, all 3 ranked streams arrive. The finished motion must not bid for streams that are not ranked.
"""

import collections
import itertools
import math
import time

import viewcast
from harness.case import IS_CONTROL, run_case, start_process, start_thread, wait_for_precondition
from harness.clients import make_camera_command
from harness.loopback_space import (
    create_space,
    format_camera_ring,
    get_credential,
    make_ring_pose,
    start_delay_proxy,
    start_gateway,
)
from viewcast.tracks import TrackClient, encode_dancer_positions

GATEWAYS = {"nyc": ["127.0.0.1:7400"], "lon": ["127.0.0.1:7410"]}


def publish_dancer():
    tracker = TrackClient(
        GATEWAYS["nyc"], get_credential("nyc", "track-dancers"), bits_per_second=2000, messages_per_second=12
    )
    for index in itertools.count():
        tracker.publish_message(encode_dancer_positions([(math.sin(index / 8), 0, math.cos(index / 8))]))
        time.sleep(0.1)


def check_delivery():
    create_space(list(GATEWAYS), camera_count=10, tracks=["nyc/dancers"])
    start_delay_proxy(7500, 7400, 20)
    start_gateway("nyc", 0, GATEWAYS["nyc"][0], "uplink_limit_mbps = 8", format_camera_ring(10), uplink_mbps=8)
    start_gateway("lon", 0, GATEWAYS["lon"][0], tables='[[peers]]\nname = "nyc"\naddresses = ["127.0.0.1:7500"]')
    time.sleep(3)
    for index in range(10):
        command = make_camera_command(get_credential("nyc", f"camera-{index}"), GATEWAYS["nyc"], 16_000)  # 1.9 Mbit/s.
        start_process(command, "camera.log")
    start_thread(publish_dancer)

    viewer = viewcast.Viewer(GATEWAYS["lon"], get_credential("lon", "viewer-display"))
    frame_counts, refusals, rankings = collections.Counter(), set(), {}

    def receive_events():
        for event in viewer:
            if isinstance(event, viewcast.ViewSent):
                rankings[event.view_id] = event.ranking
            elif isinstance(event, viewcast.Instant):
                frame_counts.update(rankings[event.view_id].index(frame.stream) for frame in event.frames)
            elif isinstance(event, viewcast.StreamStatus) and event.detail:
                refusals.add(event.detail.message)

    def set_pose(angle):
        viewer.set_pose(make_ring_pose(angle, 4), fov_radians=1.6, max_stream_count=3)
        time.sleep(1 / 60)

    start_thread(receive_events)
    set_pose(0)
    wait_for_precondition(lambda: frame_counts[2] > 60, "frames of rank 3")
    angles = [index / 60 * 4 for index in range(30)]
    for angle in angles + angles[-1:] * (60 if IS_CONTROL else 0):  # The control repeats the unchanged pose for 1 s.
        set_pose(angle)
    time.sleep(4)
    frame_counts.clear()
    refusals.clear()
    time.sleep(20)
    counts = [frame_counts[rank] for rank in range(3)]
    print("ranking:", rankings[max(rankings)], "refusals:", refusals)
    return min(counts) >= 270, "at least 270 of 300 frames at each of ranks 1 to 3", f"{counts}"


run_case(check_delivery, expected_failure="intermittent")
