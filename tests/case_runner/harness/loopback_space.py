"""Gateways with hand-written files on the loopback interface."""

import math
from pathlib import Path

import viewcast
from harness.case import VIEWCAST, add_air_default, run_viewcast, start_process
from harness.clients import make_camera_command

GATEWAY_ADDRESS = "127.0.0.1:7400"
TIME_TABLE = "[time]\nwall_clock_error_ms = 1\n"


def create_space(sites, camera_count=2, tracks=()):
    """Each site also gets the viewer "display"."""
    run_viewcast("init", "space")
    run_viewcast("credential", "issue", "space", "site", *sites, "--gateways", 2, "--cameras", camera_count)
    run_viewcast("credential", "issue", "space", "viewer", *(f"{site}/display" for site in sites))
    if tracks:
        run_viewcast("credential", "issue", "space", "track", *tracks)


def get_credential(site, name):
    return f"space/credentials/{site}/{name}.pem"


def get_connection_options(site, name):
    return ["--gateway", GATEWAY_ADDRESS, "--credential", get_credential(site, name)]


def make_ring_pose(angle, radius):
    pitch = math.atan2(-0.5, radius)
    yaw_cos, yaw_sin, pitch_cos, pitch_sin = (f(value / 2) for value in (angle, pitch) for f in (math.cos, math.sin))
    orientation = (yaw_cos * pitch_sin, yaw_sin * pitch_cos, -yaw_sin * pitch_sin, yaw_cos * pitch_cos)
    return viewcast.Pose(position=(radius * math.sin(angle), 1.5, radius * math.cos(angle)), orientation=orientation)


def format_camera_ring(camera_count):
    return "".join(
        f"[[cameras]]\nindex = {index}\nposition = {list(pose.position)}\norientation = {list(pose.orientation)}\n"
        for index, pose in enumerate(
            make_ring_pose(index * math.tau / camera_count, 3) for index in range(camera_count)
        )
    )


def start_gateway(site, index, listen, site_keys="", tables="", uplink_mbps=200):
    name = f"{site}-{index}"
    Path(name).mkdir(exist_ok=True)
    Path(f"{name}.toml").write_text(
        f'[gateway]\nindex = {index}\nlisten = "{listen}"\nstate_directory = "{name}"\n'
        f'credential = "{get_credential(site, f"gateway-{index}")}"\n'
        f'[site]\nname = "{site}"\nuplink_mbps = {uplink_mbps}\ndownlink_mbps = 400\n'
        f"{add_air_default(site_keys)}\n{tables}\n"
    )
    return start_process([VIEWCAST, "gateway", f"{name}.toml"], f"{name}.log")


def start_single_site(tracks=(), tables=""):
    """Creates a space of the site "a", and returns the process of its gateway at GATEWAY_ADDRESS."""
    create_space(["a"], tracks=tracks)
    return start_gateway("a", 0, GATEWAY_ADDRESS, tables=TIME_TABLE + tables)


def start_file_camera(index):
    """Starts a camera of the site of start_single_site."""
    command = make_camera_command(get_credential("a", f"camera-{index}"), [GATEWAY_ADDRESS], 2000)
    return start_process(command, "camera.log")
