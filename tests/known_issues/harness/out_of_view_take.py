"""Runs `record --position` while the tracked dancer of a second studio is behind the viewpoint."""

import struct
import time
from pathlib import Path

from harness.case import VIEWCAST, start_process, start_thread
from harness.clients import make_camera_command
from harness.loopback_space import (
    GATEWAY_ADDRESS,
    TIME_TABLE,
    create_space,
    format_camera_ring,
    get_connection_options,
    get_credential,
    start_file_camera,
    start_gateway,
)
from viewcast.tracks import TrackClient

REMOTE_ADDRESS = "127.0.0.1:7401"


def publish_dancer():
    options = {"payload_format": "raw", "bits_per_second": 40_000, "messages_per_second": 20}
    client = TrackClient([REMOTE_ADDRESS], get_credential("b", "track-dancers"), **options)
    while True:
        client.publish_message(struct.pack("<3f", 0, 0, 2), capture_time_us=client.get_time_us())
        time.sleep(0.1)


def check_out_of_view_take(*, starts_late=False, has_camera=True):
    """Returns the result of a case. The parameters describe the second studio."""
    create_space(["a", "b"], tracks=["b/dancers"])
    tables = TIME_TABLE + format_camera_ring(1)
    start_gateway("a", 0, GATEWAY_ADDRESS, tables=tables)
    start_file_camera(0)
    if has_camera:
        start_process(make_camera_command(get_credential("b", "camera-0"), [REMOTE_ADDRESS], 2000), "camera.log")
    start_thread(publish_dancer)
    tables += f'[[peers]]\naddresses = ["{GATEWAY_ADDRESS}"]\n'
    if not starts_late:
        start_gateway("b", 0, REMOTE_ADDRESS, tables=tables)
    time.sleep(5 if has_camera else 13)  # A gateway reports a camera as offline only after a timeout.
    options = [*get_connection_options("a", "viewer-display"), "--position", 0, 1.5, 1, "--look-at", 0, 1, -3]
    recorder = start_process([VIEWCAST, "record", "take.mcap", *options, "--duration-s", 12], "record.log")
    if starts_late:
        time.sleep(5)
        start_gateway("b", 0, REMOTE_ADDRESS, tables=tables)
    exit_code = recorder.wait()
    print(Path("record.log").read_text())
    return exit_code == 0, "exit code 0", exit_code
