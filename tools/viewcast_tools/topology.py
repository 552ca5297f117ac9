"""Sites and links. Delays follow from geography, or from measured round trips between cities."""

import itertools
import math
import random
import re
from collections.abc import Callable

from viewcast_tools.scenario import InputError, Json

# Latitude and longitude in degrees.
STUDIO_LOCATIONS = {
    "nyc": (40.7, -74.0),
    "mex": (19.4, -99.1),
    "sfo": (37.8, -122.4),
    "lon": (51.5, -0.1),
    "mad": (40.4, -3.7),
    "sto": (59.3, 18.1),
    "sel": (37.6, 127.0),
    "bkk": (13.8, 100.5),
}
STUDIO_UPLINKS_MBPS = (150, 200, 200, 250, 300, 300, 400, 400)
FESTIVAL_UPLINKS_MBPS = (200, 400, 400, 1000)
EARTH_RADIUS_KM = 6371
# Light in fibre takes 0.005 ms/km, and routes are about twice as long as the great circle.
DELAY_MS_PER_KM = 0.010
MIN_DELAY_MS, MAX_DELAY_MS = 20, 180
STAGE_SPACING_M = 6.2


def compute_distance_km(first: tuple[float, float], second: tuple[float, float]) -> float:
    latitude, longitude, other_latitude, other_longitude = map(math.radians, (*first, *second))
    cosine = math.sin(latitude) * math.sin(other_latitude) + math.cos(latitude) * math.cos(other_latitude) * math.cos(
        longitude - other_longitude
    )
    return EARTH_RADIUS_KM * math.acos(min(1.0, cosine))


def make_sites(generator: random.Random, names: list[str]) -> list[Json]:
    """Return studios for up to 8 names, and otherwise better-connected schools. Their stages stand on a ring."""
    is_festival = len(names) > len(STUDIO_UPLINKS_MBPS)
    choices_mbps = FESTIVAL_UPLINKS_MBPS if is_festival else STUDIO_UPLINKS_MBPS
    uplinks_mbps = list(itertools.islice(itertools.cycle(choices_mbps), len(names)))
    generator.shuffle(uplinks_mbps)
    radius_m = STAGE_SPACING_M * max(len(names), 8) / math.tau
    angles = [math.tau * index / len(names) for index in range(len(names))]
    return [
        {
            "name": name,
            "uplink_mbps": uplink_mbps,
            "downlink_mbps": 1000 if is_festival else 400,
            "gateway_count": 2,
            "camera_count": 10,
            "stage": [round(radius_m * math.cos(angle), 2), 0, round(radius_m * math.sin(angle), 2)],
        }
        for name, uplink_mbps, angle in zip(names, uplinks_mbps, angles, strict=True)
    ]


def make_links(generator: random.Random, names: list[str], get_delay_ms: Callable[[str, str], float]) -> list[Json]:
    """Return a full mesh in which longer links are slower, from 400 down to 80 Mbps."""
    links = []
    for first, second in itertools.combinations(names, 2):
        delay_ms = round(get_delay_ms(first, second))
        mbps = min(400, max(80, round(10_000 / max(delay_ms, 1) * generator.uniform(0.8, 1.4), -1)))
        links.append(
            {"sites": [first, second], "mbps": mbps, "delay_ms": delay_ms, "jitter_ms": 1, "loss_percent": 0.02}
        )
    return links


def make_geographic_network(generator: random.Random, site_count: int) -> Json:
    """Return the 8 studios, or site_count sites scattered around them."""
    locations = dict(STUDIO_LOCATIONS)
    if site_count != len(locations):
        centers = generator.choices(list(locations.values()), k=site_count)
        locations = {
            f"s{index:03}": (latitude + generator.uniform(-8, 8), longitude + generator.uniform(-12, 12))
            for index, (latitude, longitude) in enumerate(centers)
        }

    def draw_delay_ms(first: str, second: str) -> float:
        delay_ms = compute_distance_km(locations[first], locations[second]) * DELAY_MS_PER_KM
        return min(MAX_DELAY_MS, max(MIN_DELAY_MS, delay_ms * generator.uniform(0.85, 1.25)))

    names = list(locations)
    return {"sites": make_sites(generator, names), "links": make_links(generator, names, draw_delay_ms)}


def make_city_network(generator: random.Random, site_count: int, round_trips_ms: dict[str, dict[str, float]]) -> Json:
    """Return sites in randomly drawn cities, with half of each measured round trip as the delay."""
    candidates = sorted(round_trips_ms)
    generator.shuffle(candidates)
    cities: list[str] = []
    for city in candidates:
        if len(cities) < site_count and all(other in round_trips_ms[city] for other in cities):
            cities.append(city)
    if len(cities) < site_count:
        raise InputError(f"--site-count is {site_count}, but only {len(cities)} cities have all their round trips")
    names = [f"c{index}-{re.sub('[^a-z0-9]', '', city)[:40]}" for index, city in enumerate(cities)]
    city_by_name = dict(zip(names, cities, strict=True))
    return {
        "sites": make_sites(generator, names),
        "links": make_links(
            generator, names, lambda first, second: round_trips_ms[city_by_name[second]][city_by_name[first]] / 2
        ),
    }
