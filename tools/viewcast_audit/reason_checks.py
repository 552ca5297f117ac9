"""Whether the reasons of a viewer's refusals are true by the cameras' records, as docs/playout.md defines them."""

import itertools
from collections.abc import Iterator

from . import plan
from .plan import SECOND_US
from .records import Record
from .viewer_checks import Refusal, Timeline, Violation

_STARTUP_US = 2 * SECOND_US
_CAMERA_TIMEOUT_US = 600_000
_CAMERA_SILENCE_US = 1_800_000
_MAX_GRID_OFFSET_US = 4000
# The time that a gateway's state may take to reach a viewer.
_REPORT_DELAY_US = SECOND_US


def _is_offline(refusal: Refusal, frames: list[Record], faults: list[Record]) -> bool:
    """A camera is offline only if it is revoked, or was killed within 5 s and has just had a gap of 600 ms."""
    end_us = refusal.start_time_us
    if end_us <= _STARTUP_US or refusal.stream == plan.REVOKED_STREAM:
        return True
    was_killed = any(
        fault["kind"] in ("restart_camera", "camera_outage")
        and fault["site"] == plan.get_site(refusal.stream)
        and 0 <= end_us - fault["time_us"] <= 5 * SECOND_US
        for fault in faults
    )
    times_us = [frame["time_us"] for frame in frames if frame["stream"] == refusal.stream and frame["time_us"] < end_us]
    return was_killed and any(
        later_us - earlier_us >= _CAMERA_TIMEOUT_US and end_us - later_us <= _REPORT_DELAY_US
        for earlier_us, later_us in itertools.pairwise([*times_us, end_us])
    )


def _is_reason_true(refusal: Refusal, frames: list[Record], faults: list[Record]) -> bool:
    match refusal.reason:
        case "offline":
            return _is_offline(refusal, frames, faults)
        case "keyframe":
            return refusal.stream.endswith(f"/{plan.INTER_CODED_CAMERA_INDEX}")
        case "unsynchronized":
            return any(
                frame["time_us"] - frame["tick_time_us"] > _MAX_GRID_OFFSET_US
                for frame in frames
                if 0 <= refusal.start_time_us - frame["time_us"] <= _REPORT_DELAY_US
            )
    return True


def check_reasons(timeline: Timeline, frames: list[Record], faults: list[Record]) -> Iterator[Violation]:
    for refusal in timeline.refusals:
        if not _is_reason_true(refusal, frames, faults):
            yield Violation("reason.untrue", timeline.name, refusal.start_time_us, f"{refusal.stream} {refusal.reason}")


def check_camera_outage(timeline: Timeline, fault: Record) -> Iterator[Violation]:
    """A dead camera is reported as offline, unless its stream is refused for bandwidth anyway."""
    time_us = fault["time_us"] + _CAMERA_SILENCE_US + _REPORT_DELAY_US
    reasons = {
        item.stream: item.reason for item in timeline.refusals if item.start_time_us <= time_us < item.end_time_us
    }
    for stream in timeline.get_ranking(time_us):
        if plan.get_site(stream) == fault["site"] and reasons.get(stream) not in ("offline", "bandwidth"):
            yield Violation("reason.offline", timeline.name, time_us, f"{stream} is {reasons.get(stream)}")
