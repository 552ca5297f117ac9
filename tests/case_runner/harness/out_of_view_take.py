"""Runs `record --position` at the studio "a", in a space with a second studio "b"."""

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


def start_studios(*, has_remote_camera=True, tracks=()):
    """Starts the studio "a", and the camera of "b" without its gateway."""
    create_space(["a", "b"], tracks=tracks)
    start_gateway("a", 0, GATEWAY_ADDRESS, tables=TIME_TABLE + format_camera_ring(1))
    start_file_camera(0)
    if has_remote_camera:
        start_process(make_camera_command(get_credential("b", "camera-0"), [REMOTE_ADDRESS], 2000), "camera.log")


def start_remote_gateway(site_keys=""):
    tables = TIME_TABLE + format_camera_ring(1) + f'[[peers]]\naddresses = ["{GATEWAY_ADDRESS}"]\n'
    return start_gateway("b", 0, REMOTE_ADDRESS, site_keys=site_keys, tables=tables)


def start_recorder(position_z, target_z, duration_s):
    """The viewpoint is on the z axis. The log is record.log."""
    view_options = ["--position", 0, 1.5, position_z, "--look-at", 0, 1, target_z, "--duration-s", duration_s]
    command = [VIEWCAST, "record", "take.mcap", *get_connection_options("a", "viewer-display"), *view_options]
    return start_process(command, "record.log")


def check_out_of_view_take(*, starts_late=False, has_camera=True):
    """The tracked dancer of "b" is behind the viewpoint. The parameters describe "b". Returns the result of a case."""
    start_studios(has_remote_camera=has_camera, tracks=["b/dancers"])
    start_thread(publish_dancer)
    if not starts_late:
        start_remote_gateway()
    time.sleep(5 if has_camera else 13)  # A gateway reports a camera as offline only after a timeout.
    recorder = start_recorder(position_z=1, target_z=-3, duration_s=12)
    if starts_late:
        time.sleep(5)
        start_remote_gateway()
    exit_code = recorder.wait()
    print(Path("record.log").read_text())
    return exit_code == 0, "exit code 0", exit_code
