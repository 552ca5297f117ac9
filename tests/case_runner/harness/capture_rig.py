"""Bundled studios, and a rig whose cameras are depth_scene.py drivers."""

import json
import sys
from pathlib import Path

import viewcast
from harness.bundled_space import format_site, start_bundled_gateway, write_bundles
from harness.case import HARNESS_DIRECTORY, VIEWCAST, start_process, start_thread, wait_for_precondition
from harness.depth_scene import CAMERA_TABLE


def start_studios(site_keys):
    """`site_keys` maps each site's name to further keys of its table. Each site has the viewer "display"."""
    tables = [
        format_site(name, [7400 + index], f'viewers = ["display"]\n{keys}')
        for index, (name, keys) in enumerate(site_keys.items())
    ]
    write_bundles("".join(tables))
    for name in site_keys:
        start_bundled_gateway(f"{name}-gateway-0")


def get_options(site, client_name):
    bundle = Path("bundles/clients", site, client_name)
    return [bundle / word if word == "credential.pem" else word for word in (bundle / "options").read_text().split()]


def write_rig(site, top_keys="", source_keys=None):
    """The rig has camera 0. By default, connect_sensor describes what it sees."""
    command = json.dumps([sys.executable, str(HARNESS_DIRECTORY / "depth_scene.py"), "sensor-0.json"])
    camera_table = f'[[cameras]]\nbundle = "bundles/clients/{site}/camera-0"\n{source_keys or f"command = {command}"}\n'
    Path("rig.toml").write_text(top_keys + camera_table)
    Path("cameras.toml").write_text(f"[[cameras]]\nindex = 0\n{CAMERA_TABLE}")


def connect_sensor(**settings):
    Path("sensor-0.json").write_text(json.dumps(settings))


def start_capture(**options):
    return start_process([VIEWCAST, "capture", "rig.toml"], "capture.log", **options)


class FrameLog:
    """The viewer "display" of a site, and every frame that it has received."""

    def __init__(self, site, ranking):
        options = get_options(site, "viewer-display")
        self.viewer = viewcast.Viewer(
            [options[options.index("--gateway") + 1]], options[options.index("--credential") + 1]
        )
        self.viewer.set_ranking(ranking)
        self.frames = []
        start_thread(self._record_frames)

    def _record_frames(self):
        for event in self.viewer:
            if isinstance(event, viewcast.Instant):
                self.frames += event.frames

    def wait_for_frames(self, frame_count):
        wait_for_precondition(lambda: len(self.frames) >= frame_count, f"{frame_count} frames", 60)
