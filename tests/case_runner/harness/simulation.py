"""Builds scenarios, runs them in the simulator, and reads their reports and histories."""

import itertools
import json
import tempfile
from pathlib import Path

from harness.case import require_condition, run_viewcast


def make_mesh_scenario(site_names, duration_s, delay_ms=40, **site_fields):
    defaults = {"uplink_mbps": 20, "downlink_mbps": 20, "camera_count": 1}
    return {
        "name": "case",
        "seed": 1,
        "duration_s": duration_s,
        "warmup_s": 4,
        "stream": {"fps": 15, "mbps": 1},
        "sites": [{"name": name, **defaults, **site_fields} for name in site_names],
        "links": [{"sites": pair, "mbps": 200, "delay_ms": delay_ms} for pair in itertools.combinations(site_names, 2)],
        "viewers": [],
        "events": [],
    }


def add_viewer(scenario, site, rankings_by_time_s, **fields):
    """The viewers are named v0, v1 and so on."""
    rankings = [{"time_s": time_s, "streams": streams} for time_s, streams in rankings_by_time_s.items()]
    scenario["viewers"].append({"name": f"v{len(scenario['viewers'])}", "site": site, "rankings": rankings, **fields})


def add_event(scenario, time_s, event_type, **fields):
    scenario["events"].append({"time_s": time_s, "type": event_type, **fields})


class Simulation:
    def __init__(self, scenario, seed=1):
        directory = Path(tempfile.mkdtemp())
        path, self.run_directory = directory / "scenario.json", directory / "run"
        path.write_text(json.dumps(scenario))
        result = run_viewcast("simulate", path, "--seed", seed, "--output-directory", self.run_directory, check=False)
        report_path = self.run_directory / "report.json"
        require_condition(report_path.exists(), f"simulate wrote no report: {result.stderr}")
        self.report = json.loads(report_path.read_text())
        self.delivery_by_rank = [round(share, 3) for share in self.report["delivery_by_rank"]]
        print(f"seed {seed}:", self.delivery_by_rank, self.report["violations"], self.report["refusals_by_cause"])

    def count_violations(self, *prefixes):
        return sum(count for rule, count in self.report["violations"].items() if rule.startswith(prefixes))

    def list_events(self, kind):
        """Reads the history of the first viewer."""
        events = map(json.loads, (self.run_directory / "viewers/v0.jsonl").read_text().splitlines())
        return [event for event in events if event["event"] == kind]

    def list_statuses(self, stream):
        return [status for status in self.list_events("stream_status") if status["stream"] == stream]

    def get_longest_gap_s(self, stream, start_time_s, end_time_s):
        frame_times_s = [
            instant["time_us"] / 1e6
            for instant in self.list_events("instant")
            if any(frame["stream"] == stream for frame in instant["frames"])
        ]
        inner_times_s = [time_s for time_s in frame_times_s if start_time_s < time_s < end_time_s]
        pairs = itertools.pairwise([start_time_s, *inner_times_s, end_time_s])
        return round(max(second - first for first, second in pairs), 2)
