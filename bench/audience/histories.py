"""Makes each load process's histories a run directory, which `viewcast check` or any other checker of them can read."""

import itertools
import json
import random
from pathlib import Path
from typing import Any

from show import FRAMES_PER_SECOND, RELAY_NAMES, ShowPlan

Json = dict[str, Any]


def make_scenario(plan: ShowPlan, warmup_s: float, duration_s: float, events: list[Json]) -> Json:
    def make_site(name: str, camera_count: int = 0, gateway_count: int = 1, mbps: float = 2000) -> Json:
        rates = {"uplink_mbps": mbps, "downlink_mbps": mbps}
        return {"name": name, "camera_count": camera_count, "gateway_count": gateway_count} | rates

    edge_site_names = [plan.format_edge_site_name(index) for index in range(len(plan.edge_cores))]
    sites = [make_site(f"studio{index}", plan.camera_count) for index in range(plan.studio_count)]
    sites += map(make_site, RELAY_NAMES)
    for name in dict.fromkeys(edge_site_names):
        sites.append(make_site(name, gateway_count=edge_site_names.count(name), mbps=200_000) | {"role": "edge"})
    layers = [
        {"mbps": mbps, "utility": (index + 1) / len(plan.layer_mbps)} for index, mbps in enumerate(plan.layer_mbps)
    ]
    pairs = itertools.combinations([site["name"] for site in sites], 2)
    return {
        "name": "audience",
        "seed": 1,
        "warmup_s": warmup_s,
        "duration_s": duration_s,
        "deadline_ms": 300,
        "rate_scale": 1,
        "stream": {"fps": FRAMES_PER_SECOND, "mbps": sum(plan.layer_mbps), "size_jitter": 0, "layers": layers},
        "sites": sites,
        "links": [{"sites": pair, "mbps": 200_000, "delay_ms": 0} for pair in pairs],
        "events": events,
    }


def make_studio_viewers(plan: ShowPlan, studio_index: int, duration_s: float) -> list[Json]:
    """Each viewer ranks 6 neighbouring cameras of another studio, and changes its view every 2 to 6 s."""
    other_indexes = [index for index in range(plan.studio_count) if index != studio_index]
    viewers = []
    for name in plan.list_viewer_names(studio_index):
        generator = random.Random(name)
        source_index, camera_index = generator.choice(other_indexes), generator.randrange(plan.camera_count)
        rankings: list[Json] = []
        time_s = generator.uniform(2, 4)
        while time_s < duration_s:
            streams = [f"studio{source_index}/{(camera_index + rank) % plan.camera_count}" for rank in range(6)]
            rankings.append({"time_s": round(time_s, 3), "streams": streams})
            time_s += generator.uniform(2, 6)
            camera_index += generator.choice([-1, 1])
            if generator.random() < 0.2:
                source_index = generator.choice(other_indexes)
        viewers.append({"name": name, "site": f"studio{studio_index}", "rankings": rankings})
    return viewers


def write_run_directories(directory: Path, scenario: Json) -> None:
    """The page chooses its edge, so the scenario lists every spectator at the last edge site."""
    for path in directory.glob("shard*/viewers.jsonl"):
        viewers = [json.loads(line) | {"site": scenario["sites"][-1]["name"]} for line in path.read_text().splitlines()]
        path.with_name("scenario.json").write_text(json.dumps(scenario | {"viewers": viewers}))
        path.with_name("cameras").symlink_to("../cameras")
        path.unlink()
