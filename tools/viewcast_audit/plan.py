"""What an audit run does, drawn from a seed alone, so that every machine of a run derives the same plan.

Four studios publish five 15 Mbps streams each. Time is divided into slots; each slot starts with one fault, which heals
within 4 s, and ends with a window in which the space must have recovered. Times are microseconds from the run's start.

The field workload has asymmetric routes, layers, free-running rigs and edges. The basic one has none of them.
"""

import itertools
import random
from dataclasses import dataclass

SECOND_US = 1_000_000
SITES = ("nyc", "lon", "ber", "tyo")
UPLINK_MBPS = {"nyc": 120, "lon": 150, "ber": 90, "tyo": 80}
DELAY_MS = {"nyc-lon": 38, "nyc-ber": 48, "nyc-tyo": 85, "lon-ber": 12, "lon-tyo": 115, "ber-tyo": 125}
GATEWAY_INDEXES = (0, 1)
CAMERA_COUNT = 5
INTER_CODED_CAMERA_INDEX = 3
VIEWERS_PER_SITE = 3
RANKING_LENGTH = 6
FRAMES_PER_SECOND = 15
STREAM_MBPS = 15
DEADLINE_MS = 300
STREAMS = tuple(f"{site}/{index}" for site in SITES for index in range(CAMERA_COUNT))
MEMBER_VIEWERS = tuple(f"{site}/v{index}" for site in SITES for index in range(VIEWERS_PER_SITE))
GUEST_VIEWER = "ber/guest"
GUEST_SITES = ("nyc", "lon")
VIEWERS = (*MEMBER_VIEWERS, GUEST_VIEWER)
REVOKED_SITE = "lon"
REVOKED_STREAM = "lon/4"
REVOKED_VIEWER = "lon/v2"
TRACK_NAME = "voice"
TRACK_PERIOD_US = 20_000
SUBSCRIBER_NAME = "subscriber"

# The field workload.
WALL_CLOCK_ERROR_US = 1000
_BASIC_WALL_CLOCK_ERROR_US = 2000
LAYER_SIZE_SHARES = (0.15, 0.3, 0.55)
LAYER_UTILITIES = (0.5, 0.8, 1.0)
SENSOR_FRAMES_PER_SECOND = {"nyc": 30.02, "lon": 29.97, "tyo": 30.0}
RIG_PUBLISH_DELAY_US = 60_000
ORIGIN_SITE = SITES[0]  # Its gateways feed the edges, and its machine runs them and their spectators.
EDGE_SITE = "edge"
EDGE_INDEXES = (0, 1)
SPECTATORS = (f"{EDGE_SITE}/v0", f"{EDGE_SITE}/v2")
AUDIENCE_DEADLINE_MS = 600
EDGE_FAULT_KINDS = ("crash_edge", "pause_edge", "stop_edge")
_OUTBOUND_EXTRA_DELAY_MS = {"nyc": 60}
_LAYER_LIMITS = {f"{site}/{index}": index + 1 for site in SITES for index in (0, 1)}

FIRST_SLOT_US = 4 * SECOND_US
SLOT_US = 7 * SECOND_US

# The kind of each fault, and whether a storm of view changes coincides with it.
_SHORT_FAULT_KINDS = (
    ("crash", False),
    ("crash", True),
    ("crash_standby", True),
    ("pause", False),
    ("pause", True),
    ("upgrade", False),
    ("stop", False),
    ("stop", True),
    ("crash_site_old_state", False),
    ("crash_site_empty_state", True),
    ("cut_site", True),
    ("cut_gateway", False),
    ("restart_camera", False),
    ("none", True),
)
# These last for LONG_FAULT_US, which exceeds the timeouts for a silent camera and an isolated gateway.
_LONG_FAULT_KINDS = (
    ("cut_gateway_inbound", False),
    ("cut_gateway_outbound", False),
    ("camera_outage", False),
    ("site_outage", False),
    ("one_way_queue", True),
    ("starvation", True),
    ("off_air_and_pause", True),
    ("crash_site_off_air_old_state", False),
    ("crash_site_off_air_empty_state", True),
)
# These need time references or edges. The route flap replaces the one-way queue, which is its milder form.
_LONG_FIELD_FAULT_KINDS = (
    *(kind for kind in _LONG_FAULT_KINDS if kind[0] != "one_way_queue"),
    ("route_flap", True),
    ("clock_step", False),
    ("clock_step_and_crash", False),
    *((kind, False) for kind in EDGE_FAULT_KINDS),
)
LONG_FAULT_US = 3 * SECOND_US


@dataclass(frozen=True)
class Fault:
    kind: str
    site: str
    time_us: int
    duration_us: int
    has_storm: bool


@dataclass(frozen=True)
class View:
    time_us: int
    ranking: list[str]


@dataclass(frozen=True)
class ViewerOptions:
    accepts_partial_frames: bool
    has_site_scope: bool
    layer_limits: dict[str, int]


@dataclass(frozen=True)
class Plan:
    duration_us: int
    uplink_scale: float
    faults: list[Fault]
    views: dict[str, list[View]]
    is_field: bool
    seed: int
    # Multiplies the rates of all streams and uplinks, so the overload stays the same.
    rate_scale: float = 1
    has_time_source: bool = True

    def get_wall_clock_error_us(self) -> int:
        return WALL_CLOCK_ERROR_US if self.is_field else _BASIC_WALL_CLOCK_ERROR_US

    def make_generator(self, purpose: str) -> random.Random:
        return random.Random(f"{self.seed} {purpose}")

    def get_delay_ms(self, source_site: str, destination_site: str) -> int:
        extra_delay_ms = _OUTBOUND_EXTRA_DELAY_MS.get(source_site, 0) if self.is_field else 0
        return DELAY_MS["-".join(sorted((source_site, destination_site), key=SITES.index))] + extra_delay_ms

    def get_viewer_options(self, viewer: str) -> ViewerOptions:
        if not self.is_field or viewer.endswith("v1"):
            return ViewerOptions(False, False, {})
        return ViewerOptions(True, False, {}) if viewer.endswith("v0") else ViewerOptions(True, True, _LAYER_LIMITS)

    def get_uplink_mbps(self, site: str) -> float:
        return UPLINK_MBPS[site] * self.uplink_scale * self.rate_scale

    def is_overloaded(self) -> bool:
        mesh_mbps = CAMERA_COUNT * STREAM_MBPS * self.rate_scale * (len(SITES) - 1)
        return any(self.get_uplink_mbps(site) < mesh_mbps for site in SITES)


def get_site(member: str) -> str:
    return member.partition("/")[0]


def get_host_site(member: str) -> str:
    """Returns the site whose machine runs `member`."""
    return ORIGIN_SITE if member in SPECTATORS else get_site(member)


def get_deadline_us(viewer: str) -> int:
    return 1000 * (AUDIENCE_DEADLINE_MS if viewer in SPECTATORS else DEADLINE_MS)


def is_permitted(viewer: str, stream: str) -> bool:
    return viewer != GUEST_VIEWER or get_site(stream) in GUEST_SITES


def list_fault_kinds(is_field: bool) -> list[tuple[str, bool]]:
    """Returns each kind of fault of a workload, and whether a storm of view changes coincides with it."""
    return [*_SHORT_FAULT_KINDS, *(_LONG_FIELD_FAULT_KINDS if is_field else _LONG_FAULT_KINDS)]


def _draw_faults(generator: random.Random, duration_us: int, fault_kinds: list[tuple[str, bool]]) -> list[Fault]:
    """The revocation comes first, so that every later restart can bring back a list from before it."""
    faults = [Fault("revoke", SITES[0], FIRST_SLOT_US, 0, False)]
    kinds: list[tuple[str, bool]] = []
    short_kinds = [kind for kind in fault_kinds if kind in _SHORT_FAULT_KINDS]
    long_kinds = [kind for kind in fault_kinds if kind not in _SHORT_FAULT_KINDS]
    groups = itertools.cycle(filter(None, (short_kinds, long_kinds)))
    for slot_us in range(FIRST_SLOT_US + SLOT_US, duration_us - SLOT_US + 1, SLOT_US):
        if not kinds:
            group = next(groups)
            kinds = generator.sample(group, len(group))
        kind, has_storm = kinds.pop()
        site = REVOKED_SITE if kind == "crash_site_old_state" else generator.choice(SITES)
        site = ORIGIN_SITE if kind in EDGE_FAULT_KINDS else site
        time_us = slot_us + generator.randrange(100_000)
        fault_duration_us = generator.randrange(80_000, 1_000_000) if group is short_kinds else LONG_FAULT_US
        faults.append(Fault(kind, site, time_us, fault_duration_us, has_storm))
    return faults


def _draw_ranking(generator: random.Random, previous: list[str]) -> list[str]:
    """Two thirds of the view is one studio and the rest another, and the first studio is the most watched."""
    ranking = previous
    while ranking == previous:
        near_site = generator.choice((SITES[0], *SITES))
        far_site = generator.choice([site for site in SITES if site != near_site])
        indexes = [generator.randrange(CAMERA_COUNT) for _ in range(2)]
        ranking = [f"{near_site}/{(indexes[0] + step) % CAMERA_COUNT}" for step in range(RANKING_LENGTH - 2)]
        ranking.insert(1, f"{far_site}/{indexes[1]}")
        ranking.append(f"{far_site}/{(indexes[1] + 1) % CAMERA_COUNT}")
    return ranking


def _draw_views(generator: random.Random, faults: list[Fault], is_constant: bool) -> list[View]:
    """Views change only in storms, so a loss near a fault without a storm is that fault's."""
    times_us = [0]
    for fault in faults:
        if fault.has_storm and not is_constant:
            change_count = generator.randint(1, 8)
            times_us += sorted(fault.time_us + generator.randrange(-300_000, 700_000) for _ in range(change_count))
    views: list[View] = []
    for time_us in times_us:
        views.append(View(time_us, _draw_ranking(generator, views[-1].ranking if views else [])))
    return views


def draw_plan(
    seed: int,
    duration_s: int | None,
    fault_kinds: list[tuple[str, bool]],
    *,
    uplink_scale: float,
    rate_scale: float,
    is_field: bool,
) -> Plan:
    """Without `duration_s`, the plan has each of `fault_kinds` once."""
    generator = random.Random(seed)
    slot_count = 1 + len(fault_kinds)
    duration_us = duration_s * SECOND_US if duration_s else FIRST_SLOT_US + slot_count * SLOT_US
    faults = _draw_faults(generator, duration_us, fault_kinds)
    viewers = (*VIEWERS, *SPECTATORS) if is_field else VIEWERS
    views = {viewer: _draw_views(generator, faults, viewer.endswith("v0")) for viewer in viewers}
    return Plan(duration_us, uplink_scale, faults, views, is_field, seed, rate_scale)
