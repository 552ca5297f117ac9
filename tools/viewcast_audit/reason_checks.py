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
_SITE_DOWN_DELAY_US = 2 * SECOND_US
# Faults during which no gateway of a site may be reachable.
_SITE_FAULT_PREFIXES = ("crash_site", "site_outage", "cut_")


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


def _is_cause_true(refusal: Refusal, viewer: str, faults: list[Record]) -> bool:
    """A site is down only if it, or the viewer's own site, was recently killed or cut off."""
    if refusal.cause in ("camera_offline", "slow_camera", "phase_gap"):
        return refusal.cause_site == plan.get_site(refusal.stream)
    if refusal.cause != "site_down" or refusal.start_time_us <= _STARTUP_US:
        return True
    return any(
        fault["kind"].startswith(_SITE_FAULT_PREFIXES)
        and fault["site"] in (refusal.cause_site, plan.get_site(viewer))
        and 0 <= refusal.start_time_us - fault["time_us"] <= plan.LONG_FAULT_US + _SITE_DOWN_DELAY_US
        for fault in faults
    )


def _is_reason_true(refusal: Refusal, frames: list[Record], faults: list[Record], may_miss_window: bool) -> bool:
    match refusal.reason:
        case "offline":
            return _is_offline(refusal, frames, faults)
        case "keyframe":
            return refusal.stream.endswith(f"/{plan.INTER_CODED_CAMERA_INDEX}")
        case "unsynchronized":
            return may_miss_window or any(
                frame["time_us"] - frame["tick_time_us"] > _MAX_GRID_OFFSET_US
                for frame in frames
                if 0 <= refusal.start_time_us - frame["time_us"] <= _REPORT_DELAY_US
            )
    return True


def check_reasons(
    timeline: Timeline, frames: list[Record], faults: list[Record], run_plan: plan.Plan
) -> Iterator[Violation]:
    """Rigs can be unsynchronized until the grid moves. The liveness check limits for how long."""
    has_phase_gaps = run_plan.is_field and not run_plan.get_viewer_options(timeline.name).has_site_scope
    may_miss_window = has_phase_gaps or not run_plan.has_time_source
    for refusal in timeline.refusals:
        if refusal.reason == "offline" and refusal.cause in ("off_air", "not_permitted"):
            continue  # See check_access.
        detail = f"{refusal.stream} {refusal.reason}, {refusal.cause} at {refusal.cause_site}"
        if not _is_reason_true(refusal, frames, faults, may_miss_window):
            yield Violation("reason.untrue", timeline.name, refusal.start_time_us, detail)
        if timeline.name != plan.REVOKED_VIEWER and not _is_cause_true(refusal, timeline.name, faults):
            yield Violation("reason.cause", timeline.name, refusal.start_time_us, detail)


def _get_reasons(timeline: Timeline, site: str, time_us: int) -> dict[str, str | None]:
    """Returns the standing reason of each ranked stream of `site`."""
    reasons = {
        item.stream: item.reason for item in timeline.refusals if item.start_time_us <= time_us < item.end_time_us
    }
    return {stream: reasons.get(stream) for stream in timeline.get_ranking(time_us) if plan.get_site(stream) == site}


def check_site_outage(timeline: Timeline, fault: Record) -> Iterator[Violation]:
    time_us = fault["time_us"] + _SITE_DOWN_DELAY_US
    for stream, reason in _get_reasons(timeline, fault["site"], time_us).items():
        if reason != "unreachable" and stream != plan.REVOKED_STREAM:
            yield Violation("reason.site_down", timeline.name, time_us, f"{stream} is {reason}")


def check_camera_outage(timeline: Timeline, fault: Record) -> Iterator[Violation]:
    """A dead camera is reported as offline, unless its stream is refused for bandwidth anyway."""
    time_us = fault["time_us"] + _CAMERA_SILENCE_US + _REPORT_DELAY_US
    for stream, reason in _get_reasons(timeline, fault["site"], time_us).items():
        if reason not in ("offline", "bandwidth"):
            yield Violation("reason.offline", timeline.name, time_us, f"{stream} is {reason}")
