"""The generator, the bound and the benchmark command."""

import itertools
import json
import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from viewcast_tools.bound import compute_bound
from viewcast_tools.generate import write_scenario
from viewcast_tools.recorded_data import DataDirectory, load_trace
from viewcast_tools.scenario import InputError, compute_ranking, format_scenario, load_scenario
from viewcast_tools.scenario_kinds import KINDS, SYNTHETIC_KINDS, generate_scenario

EXECUTABLE = os.environ["VIEWCAST_EXECUTABLE"]
SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"


def make_star_scenario(site_count, delay_ms=50):
    """Site s0 has room for one stream, which one viewer at each other site ranks."""
    names = [f"s{index}" for index in range(site_count)]
    return {
        "duration_s": 3,
        "warmup_s": 1,
        "deadline_ms": 300,
        "stream": {"mbps": 15},
        "sites": [{"name": name, "uplink_mbps": 20, "downlink_mbps": 100} for name in names],
        "links": [{"sites": pair, "mbps": 100, "delay_ms": delay_ms} for pair in itertools.pairwise(names)],
        "viewers": [{"site": name, "rankings": [{"time_s": 0, "streams": ["s0/0", "s0/1"]}]} for name in names[1:]],
        "events": [],
    }


class BoundTest(unittest.TestCase):
    def test_relays_the_top_stream_along_a_chain(self):
        self.assertAlmostEqual(compute_bound(make_star_scenario(4)), 2 / 3)

    def test_leaves_out_sites_beyond_the_deadline(self):
        self.assertAlmostEqual(compute_bound(make_star_scenario(4, delay_ms=140)), 2 / 3 * 2 / 3)

    def test_follows_capacity_events(self):
        scenario = make_star_scenario(2)
        scenario["events"] = [{"time_s": 2, "type": "set_site", "site": "s0", "uplink_mbps": 40}]
        self.assertAlmostEqual(compute_bound(scenario), (2 / 3 + 1) / 2)

    def test_sends_both_small_layers_before_a_large_one(self):
        for site_count in (2, 20):
            scenario = make_star_scenario(site_count)
            scenario["stream"]["layers"] = [{"mbps": 2, "utility": 0.5}, {"mbps": 20 / 1.045 - 4, "utility": 1}]
            self.assertAlmostEqual(compute_bound(scenario), 2 / 3 + 0.5 / 3)

    def test_upper_layer_earns_nothing_without_the_one_below(self):
        scenario = make_star_scenario(2)
        scenario["stream"]["layers"] = [{"mbps": 20 / 1.045 - 1, "utility": 0.1}, {"mbps": 1, "utility": 1}]
        self.assertAlmostEqual(compute_bound(scenario), 2 / 3)

    def test_follows_rate_factors(self):
        scenario = make_star_scenario(2)
        scenario["events"] = [{"time_s": 0, "type": "set_camera", "stream": "s0/1", "rate_factor": 0.2}]
        self.assertAlmostEqual(compute_bound(scenario), 1)

    def test_publish_delay_and_viewer_deadline_shorten_the_paths(self):
        scenario = make_star_scenario(4, delay_ms=90)
        scenario["sites"][0]["rig"] = {"publish_delay_ms": 40}
        self.assertAlmostEqual(compute_bound(scenario), 2 / 3 * 2 / 3)
        scenario["viewers"][1]["deadline_ms"] = 200
        self.assertAlmostEqual(compute_bound(scenario), 2 / 3 * 1 / 3)

    def test_timed_bound_counts_the_bytes_that_fit_the_slack(self):
        scenario = make_star_scenario(2, delay_ms=300 - 1000 / 30 + 0.01)
        scenario["stream"]["mbps"] = 8 / 1.045
        self.assertAlmostEqual(compute_bound(scenario), 1)
        self.assertAlmostEqual(compute_bound(scenario, is_timed=True), 2 / 3 + (20 / 2 - 8) / 8 / 3)

    def test_timed_bound_leaves_out_a_site_that_no_keyframe_reaches(self):
        for delay_ms, expected in ((20, 2 / 3), (200, 0)):
            scenario = make_star_scenario(2, delay_ms=delay_ms)
            scenario["stream"] |= {"keyframe_interval": 30, "keyframe_size_ratio": 4}
            self.assertAlmostEqual(compute_bound(scenario, is_timed=True), expected)

    def test_large_scenario_is_limited_by_the_source_uplink(self):
        self.assertAlmostEqual(compute_bound(make_star_scenario(20)), 2 / 3)


class GeneratorTest(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def write_file(self, name, text):
        path = self.directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(text.encode())
        return path

    def write_data_directory(self):
        cities = [f"City {index}" for index in range(8)]
        self.write_file(
            "latency/rtt.csv", f"city,{','.join(cities)}\n" + "".join(f"{city}{',80' * 8}\n" for city in cities)
        )
        self.write_file("viewers/set/a.csv", "time_s,x,y,z,qx,qy,qz,qw\n0,3,1.6,0,0,0.7071,0,0.7071\n")
        self.write_file("dance/a.csv", "time_s,x,z,heading_deg\n0,0,0,0\n1,0,0,180\n")
        self.write_file("throughput/a.csv", "time_s,capacity_factor\n0,0.1\n2,3\n4,1\n")

    def test_committed_scenarios_are_those_of_seed_1(self):
        for kind in SYNTHETIC_KINDS:
            self.assertTrue(
                (SCENARIO_DIRECTORY / f"{kind}.json").read_text() == format_scenario(generate_scenario(kind, 1)), kind
            )

    def test_simulator_accepts_every_kind_without_a_warning(self):
        self.write_data_directory()
        for kind in KINDS:
            path = write_scenario(self.directory, kind, 2, 8, self.directory)
            command = [
                EXECUTABLE,
                "simulate",
                path,
                "--output-directory",
                self.directory / "run",
                "--duration-s",
                "0.2",
                "--rate-scale",
                "0.01",
            ]
            process = subprocess.run(command, capture_output=True, text=True, check=False)
            self.assertEqual(process.returncode, 0, process.stderr + process.stdout)
            self.assertNotIn("unknown", process.stderr)

    def test_recorded_viewer_faces_the_camera_beside_it(self):
        self.write_data_directory()
        scenario = generate_scenario("viewer_traces", 1, data_directory=DataDirectory(self.directory))
        self.assertRegex(compute_ranking(scenario, scenario["viewers"][0], 1)[0], "/0$")

    def test_trace_may_have_a_byte_order_mark_capitals_and_blank_lines(self):
        path = self.write_file("trace.csv", "\ufeffTime_s, X\r\n\r\n1,2\r\n0,5\r\n")
        self.assertEqual(load_trace(path, "x"), [(0, 5), (1, 2)])

    def test_error_names_the_file_column_and_value(self):
        with self.assertRaisesRegex(InputError, 'trace.csv: column "x" has "far"'):
            load_trace(self.write_file("trace.csv", "time_s,x\n0,far\n"), "x")

    def test_trace_may_be_separated_by_semicolons_or_tabs(self):
        for text in ("time_s;x\n1;2.5\n", "time_s\tx\n1\t2.5\n"):
            self.assertEqual(load_trace(self.write_file("trace.csv", text), "x"), [(1, 2.5)])

    def test_ambiguous_tables_are_rejected(self):
        for text, cause in (("time_s,x\n1,2,5\n", "has 3 cells"), ("time_s,x,x\n1,2,5\n", '2 columns "x"')):
            with self.assertRaisesRegex(InputError, cause):
                load_trace(self.write_file("trace.csv", text), "x")
        self.write_file("latency/rtt.csv", "city,Oslo\nOslo,0\nTotal,0\n")
        with self.assertRaisesRegex(InputError, 'city "Total" has a row but no column'):
            DataDirectory(self.directory).load_round_trips_ms()

    def test_duplicate_scenario_key_is_rejected(self):
        with self.assertRaisesRegex(InputError, 'key "seed" occurs twice'):
            load_scenario(self.write_file("scenario.json", '{"seed": 1, "seed": 2}'))

    def test_benchmark_prints_the_table_and_draws_the_plots(self):
        command = [
            sys.executable,
            "-B",
            "-m",
            "viewcast_tools",
            "benchmark",
            "--kinds",
            "smoke",
            "--policies",
            "viewcast",
            "direct",
        ]
        command += ["--executable", EXECUTABLE, "--output-directory", self.directory]
        process = subprocess.run(command, capture_output=True, text=True, check=False)
        self.assertIn("| `smoke` | 1.000 |", process.stdout, process.stderr)
        relayed, direct = json.loads((self.directory / "results.json").read_text())["results"]
        self.assertGreater(relayed["scores"]["view_quality"], direct["scores"]["view_quality"])
        self.assertTrue((self.directory / "policies.png").exists())
