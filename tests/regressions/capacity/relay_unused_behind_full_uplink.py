"""In simulated runs, an uplink carries three of six copies of two streams, beside an idle rented relay.

Expected: viewers of whole frames get both streams, as do viewers of partial frames (control).
"""

import itertools
import json
from pathlib import Path

from harness.case import IS_CONTROL, run_case, run_viewcast

UPLINKS_MBPS = {"a": 11, "s1": 2, "s2": 2, "s3": 2, "relay": 100}
LAYERS = [
    {"mbps": 0.3, "utility": 0.25},
    {"mbps": 2.7, "utility": 1, "keyframe_interval": 30, "keyframe_size_ratio": 2},
]
RANKINGS = [{"time_s": 0, "streams": ["a/0", "a/1"]}]
SCENARIO = {
    "name": "rented_relay",
    "seed": 1,
    "duration_s": 14,
    "warmup_s": 9,
    "stream": {"fps": 15, "mbps": 3, "layers": LAYERS},
    "sites": [
        {"name": name, "uplink_mbps": mbps, "downlink_mbps": 100, "camera_count": 2 if name == "a" else 0}
        for name, mbps in UPLINKS_MBPS.items()
    ],
    "links": [{"sites": pair, "mbps": 100, "delay_ms": 30} for pair in itertools.combinations(UPLINKS_MBPS, 2)],
    "viewers": [
        {"name": site, "site": site, "partial_frames": IS_CONTROL, "rankings": RANKINGS} for site in ("s1", "s2", "s3")
    ],
}


def measure_quality(seed):
    arguments = ["scenario.json", "--seed", str(seed), "--output-directory", f"run{seed}", "--json"]
    return json.loads(run_viewcast("simulate", *arguments, check=False).stdout)["view_quality"]


def check_quality():
    Path("scenario.json").write_text(json.dumps(SCENARIO))
    failed_seed = next((seed for seed in range(1, 21) if measure_quality(seed) < 0.9), None)
    return failed_seed is None, "no seed with a view quality below 0.9", failed_seed


run_case(check_quality)
