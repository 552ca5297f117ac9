"""Measures the pictures that viewers get from real encoders, through real gateways on the testbed's emulated links.

It prints one JSON line for each run. docs/benchmarks.md has the command and the results.
"""

import argparse
import ipaddress
import itertools
import json
import multiprocessing
import os
import pickle
import random
import subprocess
import tempfile
import time
import tomllib
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np
from depth_video import FRAMES_PER_SECOND, Array
from picture_camera import ENCODERS, VIDEO_ENCODERS, Camera
from picture_scores import compute_scores, measure_errors
from picture_viewer import Viewer
from recordings import Recording, read_recording
from scipy import ndimage

from viewcast_tools.local_site import wait_until

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
EXECUTABLE = SOURCE_DIRECTORY / "build/viewcast"
# Images of 320 by 240 pixels have a fifth of a studio camera's, so every rate is scaled alike.
DEFAULT_RATE_SCALE = 0.2
START_DELAY_S = 8
WARMUP_TICK_COUNT = 8 * FRAMES_PER_SECOND


@dataclass(frozen=True)
class Layout:
    sites: list[dict[str, Any]]
    links: list[dict[str, Any]]
    camera_counts: dict[str, int]
    viewer_sites: list[str]
    ranking_length: int
    turn_interval_s: int


def create_pair(delay_ms: int, uplink_mbps: int, turn_interval_s: int) -> Layout:
    """A viewer requests 6 of a studio's 10 cameras, which is 99 Mbps."""
    sites = [{"name": name, "uplink_mbps": uplink_mbps, "downlink_mbps": 400} for name in ("studio", "audience")]
    link = {"sites": ["studio", "audience"], "mbps": 400, "delay_ms": delay_ms, "jitter_ms": 1, "loss_percent": 0.02}
    return Layout(sites, [link], {"studio": 10}, ["audience"], 6, turn_interval_s)


def create_studios() -> Layout:
    """The sites and initial links of studio_day, each with 3 cameras, 3 of its 5 viewers and 3/5 of its uplink."""
    scenario = json.loads((SOURCE_DIRECTORY / "scenarios/studio_day.json").read_text())
    sites = [
        {"name": site["name"], "uplink_mbps": site["uplink_mbps"] * 3 / 5, "downlink_mbps": site["downlink_mbps"]}
        for site in scenario["sites"]
    ]
    names = [site["name"] for site in sites]
    return Layout(sites, scenario["links"], dict.fromkeys(names, 3), 3 * names, 6, 5)


LAYOUTS = {"studios": create_studios(), "near": create_pair(85, 60, 4), "far": create_pair(180, 100, 1000)}


def draw_rankings(layout: Layout, site: str, tick_count: int, generator: random.Random) -> list[tuple[int, list[str]]]:
    """Each turn puts a stream at rank 1 that the previous view lacked."""
    streams = [
        f"{name}/{index}" for name, count in layout.camera_counts.items() if name != site for index in range(count)
    ]
    interval = layout.turn_interval_s * FRAMES_PER_SECOND
    first_turn_tick = WARMUP_TICK_COUNT + generator.randrange(interval // 2, 3 * interval // 2)
    rankings = [(0, generator.sample(streams, layout.ranking_length))]
    for tick in range(first_turn_tick, tick_count - interval // 2, interval):
        first = generator.choice([stream for stream in streams if stream not in rankings[-1][1]])
        others = generator.sample([stream for stream in streams if stream != first], layout.ranking_length - 1)
        rankings.append((tick, [first, *others]))
    return rankings


def start_gateways(directory: Path, layout: Layout, run: dict[str, Any], duration_s: int) -> "subprocess.Popen[bytes]":
    """The testbed runs only the gateways and the links."""
    fields = {"gateway_count": 1, "camera_count": 0, "clock_skew_ppm": 0, "wall_clock_error_ms": 2}
    scenario = {
        "name": "pictures",
        "seed": run["seed"],
        "duration_s": duration_s,
        "rate_scale": run["rate_scale"],
        "links": layout.links,
    }
    (directory / "scenario.json").write_text(
        json.dumps(scenario | {"sites": [site | fields for site in layout.sites], "viewers": []})
    )
    names = [site["name"] for site in layout.sites]
    viewers = [f"{site}/{index}" for index, site in enumerate(layout.viewer_sites)]
    issue = ["credential", "issue", "space"]
    for arguments in (["init", "space"], [*issue, "site", *names, "--cameras", "10"], [*issue, "viewer", *viewers]):
        subprocess.run([EXECUTABLE, *arguments], cwd=directory, check=True, stdout=subprocess.DEVNULL)
    policy = run["policy"]
    options = (
        f"--output-directory run --authority space/authority.pem --policy {policy} --start-time {int(time.time()) + 5}"
    )
    host = ipaddress.IPv4Address("127.0.0.1") + os.getpid()  # Several benchmarks can run at once.
    machines = ["--hosts", ",".join(f"{name}={host}" for name in names), "--only", ",".join(names)]
    return subprocess.Popen(
        [EXECUTABLE, "testbed", "scenario.json", *options.split(), *machines], cwd=directory, stdout=subprocess.DEVNULL
    )


def run_clients(directory: Path, clients: dict[tuple[str, str], Any], start_time_ns: int, tick_count: int) -> None:
    """`clients` holds the main function of each client, by its site and the name of its credential."""
    processes = []
    for (site, name), function in clients.items():
        path = directory / f"run/deployment/gateway-{site}-0.toml"
        wait_until(path.exists, lambda: "the testbed did not start")
        address = tomllib.loads(path.read_text())["site"]["gateways"][0]
        arguments = address, directory / f"space/credentials/{site}/{name}.pem", start_time_ns, tick_count
        processes.append(multiprocessing.Process(target=function, args=arguments, daemon=True))
        processes[-1].start()
    for process in processes:
        process.join()
        if process.exitcode != 0:
            raise RuntimeError(f"a client exited with code {process.exitcode}")


def measure_run(recordings: list[Recording], run: dict[str, Any], duration_s: int, directory: Path) -> dict[str, float]:
    layout, generator, tick_count = LAYOUTS[run["layout"]], random.Random(run["seed"]), duration_s * FRAMES_PER_SECOND
    layer_count = 2 if run["encoder"] in VIDEO_ENCODERS else 3
    clients: dict[tuple[str, str], Any] = {}
    cameras: dict[str, Camera] = {}
    viewers = []
    for site, count in layout.camera_counts.items():
        for index in range(count):
            recording = recordings[len(cameras) % len(recordings)]
            first_index, path = generator.randrange(2 * len(recording.pictures)), directory / f"camera-{site}-{index}"
            camera = Camera(recording.camera, recording.pictures, first_index, run["encoder"], run["rate_scale"], path)
            cameras[f"{site}/{index}"] = camera
            clients[site, f"camera-{index}"] = camera.publish_frames
    for index, site in enumerate(layout.viewer_sites):
        viewers.append(
            Viewer(draw_rankings(layout, site, tick_count, generator), layer_count, directory / f"viewer-{index}")
        )
        clients[site, f"viewer-{index}"] = viewers[-1].receive_frames
    with start_gateways(directory, layout, run, duration_s + START_DELAY_S - 3) as testbed:
        run_clients(directory, clients, time.monotonic_ns() + START_DELAY_S * 10**9, tick_count)
    if testbed.returncode != 0:
        raise RuntimeError(f"the testbed exited with code {testbed.returncode}")

    records = [pickle.loads(viewer.output_path.read_bytes()) for viewer in viewers]
    for record in records:
        record.slots = [slot for slot in record.slots if slot.tick >= WARMUP_TICK_COUNT]
    shown = {slot for record in records for slot in record.slots if slot.layer_count > 0}
    with multiprocessing.Pool() as pool:
        jobs = [(camera, {slot for slot in shown if slot.stream == stream}) for stream, camera in cameras.items()]
        errors = {slot: error for part in pool.starmap(measure_errors, jobs) for slot, error in part.items()}
    return compute_scores(records, errors, layer_count)


def fill_background(depths: Array, colors: Array) -> Array:
    """Gives the background the nearest foreground colour, smoothed, so that a video encoder codes no silhouette."""
    rows, columns = ndimage.distance_transform_edt(depths == 0, return_distances=False, return_indices=True)
    return np.where((depths > 0)[..., None], colors, ndimage.gaussian_filter(colors[rows, columns], (4, 4, 0)))


def halve_resolution(recording: Recording) -> Recording:
    camera = recording.camera
    return Recording(
        replace(
            camera,
            width=camera.width // 2,
            height=camera.height // 2,
            focal_length_pixels=[value / 2 for value in camera.focal_length_pixels],
            principal_point_pixels=[value / 2 for value in camera.principal_point_pixels],
        ),
        [
            (depths[::2, ::2].copy(), fill_background(depths[::2, ::2], colors[::2, ::2]))
            for depths, colors in recording.pictures
        ],
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+", help="640 by 480; see bench/rgbd/recordings.py")
    parser.add_argument("--layouts", nargs="+", choices=LAYOUTS, default=list(LAYOUTS))
    parser.add_argument("--policies", nargs="+", choices=["viewcast", "direct", "hub"], default=["viewcast"])
    parser.add_argument("--encoders", nargs="+", choices=ENCODERS, default=ENCODERS)
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--duration-s", type=int, default=32)
    parser.add_argument("--rate-scale", type=float, default=DEFAULT_RATE_SCALE, help="of links and video encoders")
    options = parser.parse_args()
    recordings = [halve_resolution(read_recording(directory)) for directory in options.directories]
    for values in itertools.product(options.seeds, options.layouts, options.policies, options.encoders):
        run = dict(zip(("seed", "layout", "policy", "encoder"), values, strict=True))
        run["rate_scale"] = options.rate_scale
        with tempfile.TemporaryDirectory(prefix="viewcast-pictures-") as directory:
            scores = measure_run(recordings, run, options.duration_s, Path(directory))
        print(json.dumps(run | {name: round(value, 1) for name, value in scores.items()}), flush=True)


if __name__ == "__main__":
    main()
