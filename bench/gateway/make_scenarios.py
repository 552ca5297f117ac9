#!/usr/bin/env python3
"""Writes the scenarios behind the figures of docs/failover.md, derived from those in scenarios/."""

import argparse
import json
from collections import Counter
from pathlib import Path
from typing import Any

Scenario = dict[str, Any]

SCENARIO_DIRECTORY = Path(__file__).resolve().parents[2] / "scenarios"


def load_scenario(name: str) -> Scenario:
    scenario: Scenario = json.loads((SCENARIO_DIRECTORY / f"{name}.json").read_text())
    return scenario


def make_fault_scenario(event_type: str) -> Scenario:
    """Returns hot_studio with constant views and 8 faults of the most watched site's active gateway."""
    scenario = load_scenario("hot_studio")
    for viewer in scenario["viewers"]:
        del viewer["rankings"][1:]
    top_sites = Counter(viewer["rankings"][0]["streams"][0].split("/")[0] for viewer in scenario["viewers"])
    fault = {"type": event_type, "site": top_sites.most_common(1)[0][0], "gateway": "busiest", "restart_after_s": 1}
    return scenario | {"duration_s": 36, "events": [fault | {"time_s": 6 + 3.517 * index} for index in range(8)]}


def make_crowd_scenario() -> Scenario:
    """Returns two sites of ample, with 100 viewers at the first that rank 4 remote and 2 local streams each."""
    scenario = load_scenario("ample")
    sites = scenario["sites"][:2]
    local, remote = (site["name"] for site in sites)
    viewers = []
    for index in range(100):
        streams = [f"{remote if rank < 4 else local}/{(index + rank) % 10}" for rank in range(6)]
        viewers.append({"name": f"{local}-{index}", "site": local, "rankings": [{"time_s": 0, "streams": streams}]})
    links = [link for link in scenario["links"] if set(link["sites"]) == {local, remote}]
    return scenario | {"duration_s": 20, "sites": sites, "links": links, "viewers": viewers}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    output_directory = parser.parse_args().output_directory
    output_directory.mkdir(parents=True, exist_ok=True)
    scenarios = {
        "steady": make_fault_scenario("kill_gateway") | {"events": []},
        "crashes": make_fault_scenario("kill_gateway"),
        "stops": make_fault_scenario("stop_gateway"),
        "crowd": make_crowd_scenario(),
    }
    for name, scenario in scenarios.items():
        (output_directory / f"{name}.json").write_text(json.dumps(scenario | {"name": name}))


if __name__ == "__main__":
    main()
