"""Simulates two sites and one viewer, and edits that viewer's history."""

import json
from pathlib import Path

from harness.case import IS_CONTROL, run_viewcast

DURATION_S = 10
SCENARIO = {
    "name": "pair",
    "seed": 1,
    "duration_s": DURATION_S,
    "warmup_s": 3,
    "rate_scale": 0.05,
    "stream": {"fps": 15, "mbps": 15},
    "sites": [{"name": name, "uplink_mbps": 200, "downlink_mbps": 400, "camera_count": 3} for name in ("nyc", "lon")],
    "links": [{"sites": ["nyc", "lon"], "mbps": 200, "delay_ms": 38}],
    "viewers": [{"name": "wall", "site": "lon", "rankings": [{"time_s": 0, "streams": ["nyc/0", "nyc/1", "nyc/2"]}]}],
}


def check_edited_history(edit_events):
    """Returns the exit code and the output of `viewcast check`."""
    Path("scenario.json").write_text(json.dumps(SCENARIO))
    run_viewcast("simulate", "scenario.json", "--output-directory", "run")
    (path,) = Path("run/viewers").glob("*.jsonl")
    events = [json.loads(line) for line in path.read_text().splitlines()]
    path.write_text("".join(json.dumps(event) + "\n" for event in (events if IS_CONTROL else edit_events(events))))
    result = run_viewcast("check", "run", check=False)
    return result.returncode, (result.stdout + result.stderr).strip().splitlines()[-1]
