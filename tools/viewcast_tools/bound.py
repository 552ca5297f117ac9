"""Print an upper bound on a scenario's view_quality: what a planner with full knowledge and no reaction time reaches.

Once a second, a linear program chooses which layers of which streams reach which sites. If all have one rate, uplinks,
downlinks and links hold a whole number of them. Up to MAX_ROUTED_SITE_COUNT sites, each delivery is a unit flow from
the source whose mean delay meets the deadline, and a link carries a layer once for all the flows that use it. Above
that, links are ignored, which loosens the bound: only uplinks, downlinks and the sum of all uplinks limit it. Loss,
faults and the rigs' phases are ignored.

optimal_quality counts only mean rates. timed_quality also counts serialization. All cameras of a site publish at once,
so a byte can cross a link only in a window: after the fastest path has brought it to the sender, and early enough for
the fastest path onward. The bytes of one source whose windows last at most t must fit the link, and the sender's
uplink, in t. A key frame must fit the windows of the links out of its source, and of those into its destination. Both
rules hold even if frames are split over any number of paths, so timed_quality is an upper bound too.
"""

import argparse
import itertools
import json
import math
import statistics
from collections import defaultdict
from collections.abc import Hashable, Iterable, Mapping
from pathlib import Path

import scipy.optimize
import scipy.sparse

from viewcast_tools.scenario import InputError, Json, get_source_site, load_scenario
from viewcast_tools.snapshot import Delivery, Edge, Snapshot, Track, take_snapshot

MAX_ROUTED_SITE_COUNT = 10
SAMPLE_INTERVAL_S = 1.0
WINDOW_STEP_COUNT = 12  # Windows are rounded up to this fraction of a frame period.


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
        result = scipy.optimize.linprog(costs, A_ub=matrix, b_ub=self.limits, bounds=(0, 1), method="highs-ipm")
        if not result.success:
            raise RuntimeError(f"the linear program failed: {result.message}")
        return -float(result.fun)


def create_program(snapshot: Snapshot) -> LinearProgram:
    """Return a program in which a site gets a layer only with the one below."""
    program = LinearProgram()
    for delivery in snapshot.values:
        (stream, layer), site = delivery
        if layer > 0:
            program.add_limit([(delivery, 1), (Delivery(Track(stream, layer - 1), site), -1)], 0)
    return program


def compute_path_delays_ms(snapshot: Snapshot) -> dict[Edge, float]:
    delays_ms = defaultdict(
        lambda: math.inf, snapshot.link_delays_ms | {(site, site): 0.0 for site in snapshot.uplinks_mbps}
    )
    for relay, first, second in itertools.product(snapshot.uplinks_mbps, repeat=3):
        delays_ms[first, second] = min(delays_ms[first, second], delays_ms[first, relay] + delays_ms[relay, second])
    return delays_ms


def compute_windows_ms(snapshot: Snapshot, delivery: Delivery, path_delays_ms: dict[Edge, float]) -> dict[Edge, float]:
    """Return for how long each usable link can carry bytes of one frame of the delivery."""
    source, destination = get_source_site(delivery.track.stream), delivery.site
    windows_ms = {
        (first, second): snapshot.budgets_ms[delivery]
        - (path_delays_ms[source, first] + delay_ms + path_delays_ms[second, destination])
        for (first, second), delay_ms in snapshot.link_delays_ms.items()
        if first != destination and second != source
    }
    return {edge: window_ms for edge, window_ms in windows_ms.items() if window_ms >= 0}


def can_deliver_keyframe(snapshot: Snapshot, delivery: Delivery, windows_ms: dict[Edge, float]) -> bool:
    source = get_source_site(delivery.track.stream)
    link_kbits = {edge: snapshot.links_mbps[edge] * window_ms for edge, window_ms in windows_ms.items()}
    return snapshot.keyframe_kbits[delivery.track] <= min(
        snapshot.uplinks_mbps[source] * max(windows_ms.values(), default=0),
        sum(kbits for edge, kbits in link_kbits.items() if edge[0] == source),
        sum(kbits for edge, kbits in link_kbits.items() if edge[1] == delivery.site),
    )


def limit_serialization(
    program: LinearProgram, snapshot: Snapshot, windows_ms: dict[Delivery, dict[Edge, float]]
) -> None:
    step_ms = snapshot.period_ms / WINDOW_STEP_COUNT
    rates_by_limit: defaultdict[tuple[Hashable, float], dict[Hashable, float]] = defaultdict(dict)
    for delivery, edge_windows_ms in windows_ms.items():
        if not can_deliver_keyframe(snapshot, delivery, edge_windows_ms):
            program.add_limit([(delivery, 1)], 0)
        track, source = delivery.track, get_source_site(delivery.track.stream)
        for edge, window_ms in edge_windows_ms.items():
            for step_count in range(math.ceil(window_ms / step_ms), WINDOW_STEP_COUNT):
                # The share of the track that must cross the edge within step_count steps.
                urgent_share = (track, edge, step_count)
                program.add_limit([((delivery, *edge), 1), (urgent_share, -1)], 0)
                for queue, mbps in ((edge, snapshot.links_mbps[edge]), (edge[0], snapshot.uplinks_mbps[edge[0]])):
                    limit = (source, queue, step_count), mbps * step_count / WINDOW_STEP_COUNT
                    rates_by_limit[limit][urgent_share] = snapshot.rates_mbps[track]
    for (_, mbps), rates_mbps in rates_by_limit.items():
        program.add_limit(rates_mbps.items(), mbps)


def add_flow(program: LinearProgram, snapshot: Snapshot, delivery: Delivery, edges: Iterable[Edge]) -> None:
    source, destination = get_source_site(delivery.track.stream), delivery.site
    budget_ms = snapshot.budgets_ms[delivery]
    flows = {edge: (delivery, *edge) for edge in edges}
    for edge, flow in flows.items():
        program.add_limit([(flow, 1), ((delivery.track, edge), -1)], 0)
    # What a site consumes and sends on is at most what it receives.
    for site in sorted(snapshot.uplinks_mbps.keys() - {source}):
        terms = [(flow, 1 if edge[0] == site else -1) for edge, flow in flows.items() if site in edge]
        program.add_limit([*terms, (delivery, site == destination)], 0)
    program.add_limit(
        [*((flow, snapshot.link_delays_ms[edge]) for edge, flow in flows.items()), (delivery, -budget_ms)], 0
    )


def solve_routed(snapshot: Snapshot, *, is_timed: bool) -> float:
    program, path_delays_ms = create_program(snapshot), compute_path_delays_ms(snapshot)
    windows_ms = {delivery: compute_windows_ms(snapshot, delivery, path_delays_ms) for delivery in snapshot.values}
    for delivery, edges in windows_ms.items():
        add_flow(program, snapshot, delivery, edges)
    if is_timed:
        limit_serialization(program, snapshot, windows_ms)

    def limit_edges(edges: Iterable[Edge], mbps: float) -> None:
        program.add_limit(
            [((track, edge), rate) for edge in edges for track, rate in snapshot.rates_mbps.items()],
            snapshot.get_usable_mbps(mbps),
        )

    for edge, mbps in snapshot.links_mbps.items():
        limit_edges([edge], mbps)
    for site, mbps in snapshot.uplinks_mbps.items():
        limit_edges([edge for edge in snapshot.links_mbps if edge[0] == site], mbps)
        limit_edges([edge for edge in snapshot.links_mbps if edge[1] == site], snapshot.downlinks_mbps[site])
    return program.maximize(snapshot.values)


def solve_pooled(snapshot: Snapshot) -> float:
    program = create_program(snapshot)
    exports: dict[str, dict[Track, float]] = defaultdict(dict)
    imports: dict[str, dict[Delivery, float]] = defaultdict(dict)
    for delivery in snapshot.values:
        track = delivery.track
        program.add_limit([(delivery, 1), (track, -1)], 0)
        exports[get_source_site(track.stream)][track] = imports[delivery.site][delivery] = snapshot.rates_mbps[track]
    for site, mbps in snapshot.uplinks_mbps.items():
        program.add_limit(exports[site].items(), snapshot.get_usable_mbps(mbps))
        program.add_limit(imports[site].items(), snapshot.get_usable_mbps(snapshot.downlinks_mbps[site]))
    program.add_limit(
        [term for terms in imports.values() for term in terms.items()],
        sum(map(snapshot.get_usable_mbps, snapshot.uplinks_mbps.values())),
    )
    return program.maximize(snapshot.values)


def compute_bound(scenario: Json, *, is_timed: bool = False) -> float:
    def solve(snapshot: Snapshot) -> float:
        is_routed = len(scenario["sites"]) <= MAX_ROUTED_SITE_COUNT
        return solve_routed(snapshot, is_timed=is_timed) if is_routed else solve_pooled(snapshot)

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
    parser.add_argument("--timed", action="store_true", help="also print timed_quality, which counts serialization")


def run_command(arguments: argparse.Namespace) -> int:
    for path in arguments.scenario_files:
        scenario = load_scenario(path)
        try:
            result = {"scenario": scenario["name"], "optimal_quality": round(compute_bound(scenario), 4)}
            if arguments.timed:
                result["timed_quality"] = round(compute_bound(scenario, is_timed=True), 4)
            print(json.dumps(result))
        except KeyError as error:
            raise InputError(f"{path}: the field or site {error} is missing") from error
    return 0
