"""Scenario files as plain JSON values, and what they imply at a given time. docs/scenarios.md defines the format."""

import bisect
import json
import math
from collections.abc import Sequence
from pathlib import Path
from typing import Any

Json = dict[str, Any]
Vector = Sequence[float]

CAMERA_RADIUS_M = 2.5
CAMERA_HEIGHT_M = 1.5
STAGE_CENTER_HEIGHT_M = 1.0


class InputError(Exception):
    """Bad input from the user. The message names the file and the value."""


def make_json_object(members: list[tuple[str, Any]]) -> Json:
    result: Json = {}
    for key, value in members:
        if key in result:
            raise ValueError(f'key "{key}" occurs twice in one object')
        result[key] = value
    return result


def load_scenario(path: Path) -> Json:
    try:
        scenario = json.loads(path.read_text(encoding="utf-8-sig"), object_pairs_hook=make_json_object)
    except (OSError, ValueError, RecursionError) as error:
        raise InputError(f"{path}: {error}") from error
    if not isinstance(scenario, dict):
        raise InputError(f"{path}: expected a JSON object")
    defaults = {"name": path.stem, "warmup_s": 5, "deadline_ms": 300, "links": [], "viewers": [], "events": []}
    return defaults | scenario


def format_scenario(scenario: Json) -> str:
    """Return JSON with one site, link, viewer or event per line, so that changes give readable diffs."""

    def format_value(value: object) -> str:
        if isinstance(value, list) and value:
            return "[\n" + ",\n".join(json.dumps(item, separators=(",", ":")) for item in value) + "\n]"
        return json.dumps(value)

    return "{\n" + ",\n".join(f'"{key}": {format_value(value)}' for key, value in scenario.items()) + "\n}\n"


def get_source_site(stream: str) -> str:
    return stream.partition("/")[0]


def get_stage_center(site: Json) -> list[float]:
    x, y, z = site["stage"]
    return [x, y + STAGE_CENTER_HEIGHT_M, z]


def subtract_vectors(first: Vector, second: Vector) -> list[float]:
    return [a - b for a, b in zip(first, second, strict=True)]


def compute_cosine(first: Vector, second: Vector) -> float:
    length_product = math.hypot(*first) * math.hypot(*second)
    return sum(a * b for a, b in zip(first, second, strict=True)) / length_product if length_product else 0.0


def interpolate_field(poses: list[Json], field: str, time_s: float) -> list[float]:
    next_index = bisect.bisect_right([pose["time_s"] for pose in poses], time_s)
    if next_index in (0, len(poses)):
        return list(poses[max(next_index - 1, 0)][field])
    start, end = poses[next_index - 1 : next_index + 1]
    share = (time_s - start["time_s"]) / (end["time_s"] - start["time_s"])
    return [(1 - share) * a + share * b for a, b in zip(start[field], end[field], strict=True)]


def compute_ranking(scenario: Json, viewer: Json, time_s: float) -> list[str]:
    """Return the ranking that the viewer is scored against: its own list, or the reference formula."""
    if "rankings" in viewer:
        entries = [entry for entry in viewer["rankings"] if entry["time_s"] <= time_s]
        return list(entries[-1]["streams"]) if entries else []
    position = interpolate_field(viewer["poses"], "position", time_s)
    gaze = subtract_vectors(interpolate_field(viewer["poses"], "look_at", time_s), position)
    scores = {}
    for site in scenario["sites"]:
        to_stage = subtract_vectors(get_stage_center(site), position)
        if compute_cosine(gaze, to_stage) < math.cos(math.radians(viewer.get("fov_deg", 90)) / 2):
            continue
        for index in range(site["camera_count"]):
            angle = math.tau * index / site["camera_count"]
            camera_gaze = (
                -CAMERA_RADIUS_M * math.cos(angle),
                STAGE_CENTER_HEIGHT_M - CAMERA_HEIGHT_M,
                -CAMERA_RADIUS_M * math.sin(angle),
            )
            if (cosine := compute_cosine(camera_gaze, to_stage)) > 0:
                scores[f"{site['name']}/{index}"] = cosine / math.hypot(*to_stage) ** 2
    return sorted(scores, key=lambda stream: (-scores[stream], stream))[: viewer.get("max_streams", 6)]
