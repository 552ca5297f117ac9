"""A scenario's network and demand at one time, as the bound's linear program needs them."""

import math
from collections import defaultdict
from dataclasses import dataclass
from typing import NamedTuple

from viewcast_tools.scenario import Json, compute_ranking, get_source_site

# A 1,500-byte packet holds about 1,435 bytes of payload.
WIRE_OVERHEAD = 1.045

Edge = tuple[str, str]


class Track(NamedTuple):
    stream: str
    layer: int


class Delivery(NamedTuple):
    track: Track
    site: str  # Ranks the track's stream, and is not its source.


@dataclass(frozen=True)
class Snapshot:
    uplinks_mbps: dict[str, float]
    downlinks_mbps: dict[str, float]
    links_mbps: dict[Edge, float]
    link_delays_ms: dict[Edge, float]
    rates_mbps: dict[Track, float]  # On the wire.
    values: dict[Delivery, float]  # Shares of view_quality.
    budgets_ms: dict[Delivery, float]  # The longest deadline among the site's viewers, less the publish delay.
    local_value: float
    period_ms: float
    keyframe_kbits: dict[Track, float]  # Of the smallest key frame, on the wire.

    def get_usable_mbps(self, mbps: float) -> float:
        """If all tracks have one rate, round a capacity down to whole copies."""
        distinct_rates_mbps = set(self.rates_mbps.values())
        return mbps - mbps % min(distinct_rates_mbps) if len(distinct_rates_mbps) == 1 else mbps


def get_links(scenario: Json, events: list[Json]) -> dict[Edge, Json]:
    links: dict[Edge, Json] = defaultdict(dict)
    for change in scenario["links"] + [event for event in events if event["type"] == "set_link"]:
        first, second = change["sites"]
        links[first, second] |= change
        if not change.get("one_way"):
            links[second, first] |= change
    return links


def merge_events(events: list[Json], event_type: str, key: str) -> defaultdict[str, Json]:
    """Return the latest fields of the events of event_type, for each value of their field `key`."""
    fields: defaultdict[str, Json] = defaultdict(dict)
    for event in events:
        if event["type"] == event_type:
            fields[event[key]] |= event
    return fields


def list_added_utilities(layers: list[Json], viewer: Json) -> list[float]:
    if not viewer.get("partial_frames", True):
        return [0.0] * (len(layers) - 1) + [1.0]
    utilities = [layer["utility"] for layer in layers]
    return [utility - lower for utility, lower in zip(utilities, [0, *utilities], strict=False)]


def compute_keyframe_factor(stream: Json, layer: Json) -> float:
    """Return the size of the layer's smallest key frame over the mean size of its frames."""
    coding = stream | layer
    interval, ratio = coding.get("keyframe_interval", 1), coding.get("keyframe_size_ratio", 1)
    return float(ratio * interval / (interval - 1 + ratio) * (1 - stream.get("size_jitter", 0.1)))


def take_snapshot(scenario: Json, time_s: float) -> Snapshot | None:
    """Return None if no viewer ranks a stream at time_s."""
    views = [
        (viewer, ranking) for viewer in scenario["viewers"] if (ranking := compute_ranking(scenario, viewer, time_s))
    ]
    if not views:
        return None
    events = sorted(
        (event for event in scenario["events"] if event["time_s"] <= time_s), key=lambda event: event["time_s"]
    )
    links, cameras = get_links(scenario, events), merge_events(events, "set_camera", "stream")
    site_changes = merge_events(events, "set_site", "site")
    sites = {site["name"]: site | site_changes[site["name"]] for site in scenario["sites"]}
    layers = scenario["stream"].get("layers") or [{"mbps": scenario["stream"]["mbps"], "utility": 1}]

    values: dict[Delivery, float] = defaultdict(float)
    budgets_ms: dict[Delivery, float] = defaultdict(lambda: -math.inf)
    rates_mbps: dict[Track, float] = {}
    for viewer, ranking in views:
        total_weight = len(views) * sum(1 / rank for rank in range(1, len(ranking) + 1))
        for rank, stream in enumerate(ranking, 1):
            if get_source_site(stream) == viewer["site"]:
                continue
            camera, rig = cameras[stream], sites[get_source_site(stream)].get("rig", {})
            budget_ms = viewer.get("deadline_ms", scenario["deadline_ms"])
            budget_ms -= max(camera.get("publish_delay_ms", 0), rig.get("publish_delay_ms", 0))
            for layer, utility in enumerate(list_added_utilities(layers, viewer)):
                delivery = Delivery(Track(stream, layer), viewer["site"])
                values[delivery] += utility / rank / total_weight
                budgets_ms[delivery] = max(budgets_ms[delivery], budget_ms)
                rates_mbps[delivery.track] = layers[layer]["mbps"] * camera.get("rate_factor", 1) * WIRE_OVERHEAD
    period_ms = 1000 / scenario["stream"].get("fps", 15)
    return Snapshot(
        uplinks_mbps={name: site["uplink_mbps"] for name, site in sites.items()},
        downlinks_mbps={name: site["downlink_mbps"] for name, site in sites.items()},
        links_mbps={edge: link["mbps"] for edge, link in links.items()},
        link_delays_ms={edge: link["delay_ms"] for edge, link in links.items()},
        rates_mbps=rates_mbps,
        values=dict(values),
        budgets_ms=dict(budgets_ms),
        local_value=1 - sum(values.values()),
        period_ms=period_ms,
        keyframe_kbits={
            track: mbps * period_ms * compute_keyframe_factor(scenario["stream"], layers[track.layer])
            for track, mbps in rates_mbps.items()
        },
    )
