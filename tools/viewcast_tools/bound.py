"""Print an upper bound on a scenario's view_quality: what a planner with full knowledge and no reaction time reaches.

Once a second, a linear program chooses which streams reach which sites. Uplinks, downlinks and links hold a whole
number of streams. Up to MAX_ROUTED_SITE_COUNT sites, each delivery is a unit flow from the source whose mean delay
meets the deadline, and a link carries a stream once for all the flows that use it. Above that, links are ignored,
which loosens the bound: only uplinks, downlinks and the sum of all uplinks limit it. Loss and faults are ignored.
"""

import argparse
import json
import math
import statistics
from collections import defaultdict
from collections.abc import Hashable, Iterable, Mapping
from dataclasses import dataclass
from pathlib import Path

import scipy.optimize
import scipy.sparse

from viewcast_tools.scenario import InputError, Json, compute_ranking, get_source_site, load_scenario

MAX_ROUTED_SITE_COUNT = 10
# A 1,500-byte packet holds about 1,435 bytes of payload.
WIRE_OVERHEAD = 1.045
SAMPLE_INTERVAL_S = 1.0

Edge = tuple[str, str]
Delivery = tuple[str, str]  # A stream and a site that ranks it.


@dataclass(frozen=True)
class Snapshot:
    """The network, in whole streams, and the demand at one time."""

    uplinks: dict[str, int]
    downlinks: dict[str, int]
    link_capacities: dict[Edge, int]
    link_delays_ms: dict[Edge, float]
    deadline_ms: float
    values: dict[Delivery, float]  # Each remote delivery's share of view_quality.
    local_value: float


class LinearProgram:
    """Maximizes over variables in [0, 1], which are named by any hashable value."""

    def __init__(self) -> None:
        self.indexes: defaultdict[Hashable, int] = defaultdict(lambda: len(self.indexes))
        self.entries: list[tuple[float, int, int]] = []
        self.limits: list[float] = []

    def add_limit(self, terms: Iterable[tuple[Hashable, float]], limit: float) -> None:
        self.entries += [(factor, len(self.limits), self.indexes[name]) for name, factor in terms]
        self.limits.append(limit)

    def maximize(self, values: Mapping[Delivery, float]) -> float:
        costs_by_index = {self.indexes[name]: -value for name, value in values.items()}
        factors, rows, columns = zip(*self.entries, strict=True)
        matrix = scipy.sparse.csr_array((factors, (rows, columns)), shape=(len(self.limits), len(self.indexes)))
        costs = [costs_by_index.get(index, 0) for index in range(len(self.indexes))]
        result = scipy.optimize.linprog(costs, A_ub=matrix, b_ub=self.limits, bounds=(0, 1))
        if not result.success:
            raise RuntimeError(f"the linear program failed: {result.message}")
        return -float(result.fun)


def take_snapshot(scenario: Json, time_s: float) -> Snapshot | None:
    """Return None if no viewer ranks a stream at time_s."""
    sites = {site["name"]: dict(site) for site in scenario["sites"]}
    links: dict[Edge, Json] = defaultdict(dict)
    events = sorted(
        (event for event in scenario["events"] if event["time_s"] <= time_s), key=lambda event: event["time_s"]
    )
    for change in scenario["links"] + [event for event in events if event["type"] == "set_link"]:
        first, second = change["sites"]
        links[first, second] |= change
        if not change.get("one_way"):
            links[second, first] |= change
    for event in events:
        if event["type"] == "set_site":
            sites[event["site"]] |= event

    rankings = [
        (viewer["site"], ranking)
        for viewer in scenario["viewers"]
        if (ranking := compute_ranking(scenario, viewer, time_s))
    ]
    if not rankings:
        return None
    values: dict[Delivery, float] = defaultdict(float)
    for site, ranking in rankings:
        weights = [1 / rank for rank in range(1, len(ranking) + 1)]
        for stream, weight in zip(ranking, weights, strict=True):
            values[stream, site] += weight / sum(weights) / len(rankings)

    def count_streams(mbps: float) -> int:
        return math.floor(mbps / (scenario["stream"]["mbps"] * WIRE_OVERHEAD))

    remote_values = {
        (stream, site): value for (stream, site), value in values.items() if get_source_site(stream) != site
    }
    return Snapshot(
        uplinks={name: count_streams(site["uplink_mbps"]) for name, site in sites.items()},
        downlinks={name: count_streams(site["downlink_mbps"]) for name, site in sites.items()},
        link_capacities={edge: count_streams(link["mbps"]) for edge, link in links.items()},
        link_delays_ms={edge: link["delay_ms"] for edge, link in links.items()},
        deadline_ms=scenario["deadline_ms"],
        values=remote_values,
        local_value=1 - sum(remote_values.values()),
    )


def solve_routed(snapshot: Snapshot) -> float:
    program = LinearProgram()
    for delivery in snapshot.values:
        stream, destination = delivery
        source = get_source_site(stream)
        edges = [edge for edge in snapshot.link_capacities if edge[0] != destination and edge[1] != source]
        flows = {edge: (delivery, edge) for edge in edges}
        for edge, flow in flows.items():
            program.add_limit([(flow, 1), ((stream, edge), -1)], 0)
        # What a site consumes and sends on is at most what it receives.
        for site in snapshot.uplinks.keys() - {source}:
            terms = [(flow, 1 if edge[0] == site else -1) for edge, flow in flows.items() if site in edge]
            program.add_limit([*terms, (delivery, site == destination)], 0)
        program.add_limit(
            [
                *((flow, snapshot.link_delays_ms[edge]) for edge, flow in flows.items()),
                (delivery, -snapshot.deadline_ms),
            ],
            0,
        )

    streams = sorted({stream for stream, _ in snapshot.values})

    def limit_edges(edges: Iterable[Edge], stream_count: int) -> None:
        program.add_limit([((stream, edge), 1) for edge in edges for stream in streams], stream_count)

    for edge, capacity in snapshot.link_capacities.items():
        limit_edges([edge], capacity)
    for site, uplink in snapshot.uplinks.items():
        limit_edges([edge for edge in snapshot.link_capacities if edge[0] == site], uplink)
        limit_edges([edge for edge in snapshot.link_capacities if edge[1] == site], snapshot.downlinks[site])
    return program.maximize(snapshot.values)


def solve_pooled(snapshot: Snapshot) -> float:
    program = LinearProgram()
    exports: dict[str, set[str]] = defaultdict(set)
    imports: dict[str, list[Delivery]] = defaultdict(list)
    for stream, site in snapshot.values:
        program.add_limit([((stream, site), 1), (stream, -1)], 0)
        exports[get_source_site(stream)].add(stream)
        imports[site].append((stream, site))
    for site, uplink in snapshot.uplinks.items():
        program.add_limit([(stream, 1) for stream in sorted(exports[site])], uplink)
        program.add_limit([(delivery, 1) for delivery in imports[site]], snapshot.downlinks[site])
    program.add_limit([(delivery, 1) for delivery in snapshot.values], sum(snapshot.uplinks.values()))
    return program.maximize(snapshot.values)


def compute_bound(scenario: Json) -> float:
    solve = solve_routed if len(scenario["sites"]) <= MAX_ROUTED_SITE_COUNT else solve_pooled
    scored_s = scenario["duration_s"] - scenario["warmup_s"]
    sample_count = math.ceil(scored_s / SAMPLE_INTERVAL_S)
    qualities: list[float] = []
    previous = None
    for index in range(sample_count):
        snapshot = take_snapshot(scenario, scenario["warmup_s"] + (index + 0.5) * scored_s / sample_count)
        if snapshot is not None:
            qualities.append(qualities[-1] if snapshot == previous else snapshot.local_value + solve(snapshot))
            previous = snapshot
    return statistics.fmean(qualities or [0])


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("scenario_files", nargs="+", type=Path, metavar="SCENARIO")


def run_command(arguments: argparse.Namespace) -> int:
    for path in arguments.scenario_files:
        scenario = load_scenario(path)
        try:
            print(json.dumps({"scenario": scenario["name"], "optimal_quality": round(compute_bound(scenario), 4)}))
        except KeyError as error:
            raise InputError(f"{path}: the field or site {error} is missing") from error
    return 0
