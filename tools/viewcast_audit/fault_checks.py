"""What is promised about each fault, checked on all records of a run, and the figures that go with it."""

import collections
import itertools
from collections.abc import Iterator
from dataclasses import dataclass

from . import plan
from .access_checks import check_access
from .plan import SECOND_US
from .reason_checks import check_camera_outage, check_reasons, check_site_outage
from .records import Record, Run
from .reliable_checks import check_reliable_subscriptions
from .track_checks import check_tracks, find_message_losses
from .viewer_checks import Capture, Timeline, Violation, check_view_timers, index_captures, replay_viewer

_SINGLE_GATEWAY_FAULTS = ("crash", "crash_standby", "pause", "stop", "upgrade", "clock_step_and_crash")
_STOP_DURATION_US = 2 * SECOND_US
# How much of the sync window the local hops' errors leave to frames of two remote sites.
_WINDOW_US = 32_000
_MAX_LOST_MESSAGE_COUNT = 1  # Of one track's 50 messages in a recovery window, at one subscriber.
_REVOCATION_DELAY_US = 3 * SECOND_US
_ISOLATION_TAKEOVER_US = 1_300_000
_ISOLATION_RECOVERY_US = _ISOLATION_TAKEOVER_US + SECOND_US
# On a full uplink, docs/failover.md allows a graceful stop to displace a low rank. These top ranks must lose nothing.
_LOSSLESS_RANK_COUNT = 2


@dataclass
class Result:
    violations: list[Violation]
    summary: list[str]


def _get_operations(run: Run, event: str) -> list[Record]:
    return [record for record in run.operations if record["event"] == event]


def _check_recovery(timeline: Timeline, fault: Record) -> Iterator[Violation]:
    """Only an instant that was captured after the fault shows that delivery has resumed."""
    start_us = fault["time_us"]
    limit_us = timeline.extend_by_stalls(start_us, SECOND_US)
    acked_id = max(
        (ack["view_id"] for ack in timeline.get_records("view_acked") if ack["time_us"] < start_us), default=0
    )
    has_resumed = any(
        instant.is_complete
        and instant.view_id >= acked_id
        and start_us < instant.captures[0].time_us
        and instant.time_us <= limit_us
        for instant in timeline.instants
    )
    ranking = timeline.get_ranking(limit_us)
    refused = {
        refusal.stream
        for refusal in timeline.refusals
        if refusal.reason == "bandwidth" and refusal.start_time_us <= limit_us <= refusal.end_time_us
    }
    if not has_resumed and not refused.issuperset(ranking):
        yield Violation("view.recovery", timeline.name, start_us, f"no complete instant 1 s after {fault['kind']}")


def _check_spectator(timeline: Timeline, edge_faults: list[Record]) -> Iterator[Violation]:
    """The audience gets only the capacity that the studios leave, so no particular stream is required."""
    if not timeline.instants:
        yield Violation("edge.blank", timeline.name, 0, "received no instant")
    for fault in edge_faults:
        yield from _check_recovery(timeline, fault)


def _measure_tick_spread_us(missed: Capture, captures: list[Capture]) -> int:
    """How far apart the audit's own cameras, which can be descheduled, captured the tick of `missed`."""
    half_period_us = SECOND_US // plan.FRAMES_PER_SECOND // 2
    times_us = [capture.time_us for capture in captures if abs(capture.time_us - missed.time_us) < half_period_us]
    return max(times_us) - min(times_us)


def _find_missed_frames(
    timeline: Timeline, captures: list[Capture], fault: Record, max_spread_us: int
) -> Iterator[tuple[int, Capture, int]]:
    """Yields (rank, capture, tick spread) around a fault, of streams that missed nothing in the 1.5 s before it."""
    start_us = fault["time_us"]
    duration_us = (5 if fault["kind"] == "upgrade" else 2) * SECOND_US
    delivered = {capture for instant in timeline.instants for capture in instant.captures}
    ranking = timeline.get_ranking(start_us)
    window_us = start_us - plan.DEADLINE_MS * 1000
    nearby = [
        capture
        for capture in captures
        if capture.stream in ranking and -1_500_000 <= capture.time_us - window_us < duration_us
    ]
    for rank, stream in enumerate(ranking, 1):
        missed = [capture for capture in nearby if capture.stream == stream and capture not in delivered]
        if any(capture.time_us < window_us for capture in missed):
            continue
        explained_indexes: set[int] = set()
        for capture in missed:
            spread_us = _measure_tick_spread_us(capture, nearby)
            if spread_us > max_spread_us or (not capture.keyframe_flags[0] and capture.index - 1 in explained_indexes):
                explained_indexes.add(capture.index)
            else:
                yield rank, capture, spread_us


def _check_recovered_instants(
    timeline: Timeline, start_us: int, end_us: int, run_plan: plan.Plan
) -> Iterator[Violation]:
    """Late in a slot, references verify every instant, and ample uplinks bring every layer."""
    instants = timeline.get_instants(start_us, end_us)
    if count := sum(not instant.is_verified for instant in instants):
        yield Violation("liveness.unverified", timeline.name, start_us, f"{count} of {len(instants)} instants")
    if not run_plan.is_overloaded() and instants and all(instant.missing_layer_count for instant in instants):
        yield Violation("liveness.layers", timeline.name, start_us, "no instant with all layers for 1 s")


def _count_message_losses(losses: list[tuple[int, str]], start_us: int, end_us: int) -> collections.Counter[str]:
    return collections.Counter(subject for time_us, subject in losses if start_us <= time_us < end_us)


def _check_liveness(timeline: Timeline, start_us: int, end_us: int) -> Iterator[Violation]:
    """Late in a slot, instants flow, and only a lack of bandwidth explains a lasting refusal."""
    lasting = [item for item in timeline.refusals if item.start_time_us <= start_us and end_us <= item.end_time_us]
    for refusal in lasting:
        if refusal.reason != "bandwidth" and refusal.stream != plan.REVOKED_STREAM:
            yield Violation("liveness.refusal", timeline.name, start_us, f"{refusal.stream} is still {refusal.reason}")
    if len(lasting) < plan.RANKING_LENGTH and not timeline.get_instants(start_us, end_us):
        yield Violation("liveness.blank", timeline.name, start_us, "no instant for 1 s")


def _check_cut(cut: Record, timelines: list[Timeline]) -> Iterator[Violation]:
    """A cut of a whole site keeps the roles. After a cut of the active gateway, the standby brings frames."""
    site, start_us, end_us = cut["site"], cut["time_us"], cut["end_time_us"]
    if cut["kind"] == "cut_site":
        if cut["has_takeover"]:
            yield Violation("isolation.roles", site, start_us, "a takeover, although both gateways were cut off")
        return
    if end_us - start_us >= _ISOLATION_TAKEOVER_US and not cut["has_takeover"]:
        yield Violation("isolation.takeover", site, start_us, f"no takeover in {end_us - start_us} us")
    has_remote_frame = any(
        plan.get_site(timeline.name) == site != plan.get_site(capture.stream)
        for timeline in timelines
        for instant in timeline.instants
        for capture in instant.captures
        if start_us < capture.time_us and instant.time_us < start_us + _ISOLATION_RECOVERY_US
    )
    if end_us - start_us >= _ISOLATION_RECOVERY_US and not has_remote_frame:
        yield Violation("isolation.delivery", site, start_us, f"no remote frame within {_ISOLATION_RECOVERY_US} us")


def _check_revocation(timeline: Timeline, revocation_time_us: int) -> Iterator[Violation]:
    for instant in timeline.instants:
        if instant.time_us > revocation_time_us + _REVOCATION_DELAY_US:
            if timeline.name == plan.REVOKED_VIEWER:
                yield Violation("revocation.viewer", timeline.name, instant.time_us, "received an instant")
            elif any(capture.stream == plan.REVOKED_STREAM for capture in instant.captures):
                yield Violation("revocation.camera", timeline.name, instant.time_us, f"received {plan.REVOKED_STREAM}")


def _check_operations(run: Run) -> Iterator[Violation]:
    for record in run.operations:
        if record["event"] == "unexpected_exit":
            yield Violation("process.exit", record["site"], record["time_us"], str(record))
        elif record["event"] == "stopped" and (record["exit_code"] or record["duration_us"] > _STOP_DURATION_US):
            yield Violation("stop.exit", record["site"], record["time_us"], str(record))
        elif record["event"] == "roles" and sorted(record["roles"]) != ["active", "standby"]:
            yield Violation("process.roles", record["site"], record["time_us"], str(record["roles"]))


def _check_load(run: Run, run_plan: plan.Plan) -> Iterator[Violation]:
    frame_counts = collections.Counter(
        frame["stream"] for frame in run.frames if 0 <= frame["time_us"] < run_plan.duration_us
    )
    tick_count = plan.FRAMES_PER_SECOND * run_plan.duration_us / SECOND_US
    for stream in plan.STREAMS:
        if not 0.95 <= frame_counts[stream] / tick_count <= 1.02:
            yield Violation("load.camera", stream, 0, f"{frame_counts[stream]} frames in {tick_count:.0f} ticks")
    for name, views in run_plan.views.items():
        events = [record["event"] for record in run.viewers.get(name, [])]
        if events.count("view_sent") != len(views) or "end" not in events:
            yield Violation("load.viewer", name, 0, f"{events.count('view_sent')} of {len(views)} views, or no end")
    if (fault_count := len(_get_operations(run, "healed"))) != len(run_plan.faults):
        yield Violation("load.faults", "run", 0, f"{fault_count} of {len(run_plan.faults)} faults")


def _measure_quality(timelines: list[Timeline], start_us: int, end_us: int) -> float:
    weight = sum(
        1 / (instant.latest_ranking.index(capture.stream) + 1)
        for timeline in timelines
        for instant in timeline.get_instants(start_us, end_us + SECOND_US)
        for capture in instant.captures
        if start_us <= capture.time_us < end_us and capture.stream in instant.latest_ranking
    )
    tick_count = (end_us - start_us) * plan.FRAMES_PER_SECOND / SECOND_US
    return weight / (len(timelines) * tick_count * sum(1 / rank for rank in range(1, plan.RANKING_LENGTH + 1)))


def _measure_gap_ms(timeline: Timeline, start_us: int, end_us: int) -> int:
    times_us = [start_us, *(item.time_us for item in timeline.get_instants(start_us, end_us)), end_us]
    return max(later - earlier for earlier, later in itertools.pairwise(times_us)) // 1000


def _check_fault(
    fault: Record,
    timelines: list[Timeline],
    captures: list[Capture],
    message_losses: list[tuple[int, str]],
    run_plan: plan.Plan,
    result: Result,
) -> None:
    start_us = fault["time_us"]
    end_us = start_us + plan.SLOT_US - 100_000
    recovery_window_us = end_us - 1_400_000, end_us - 400_000
    max_spread_us = _WINDOW_US - 2 * run_plan.get_wall_clock_error_us()
    missed_count = 0
    for subject, count in _count_message_losses(message_losses, *recovery_window_us).items():
        if count > _MAX_LOST_MESSAGE_COUNT:
            result.violations.append(Violation("liveness.track", subject, end_us, f"{count} messages lost in 1 s"))
    for timeline in timelines:
        result.violations += _check_liveness(timeline, *recovery_window_us)
        result.violations += _check_recovered_instants(timeline, *recovery_window_us, run_plan)
        if fault["kind"] == "site_outage":
            result.violations += check_site_outage(timeline, fault)
        if fault["kind"] in _SINGLE_GATEWAY_FAULTS:
            result.violations += _check_recovery(timeline, fault)
        if fault["kind"] == "camera_outage":
            result.violations += check_camera_outage(timeline, fault)
        missed_frames = () if fault["has_storm"] else _find_missed_frames(timeline, captures, fault, max_spread_us)
        for rank, capture, spread_us in missed_frames:
            missed_count += 1
            if fault["kind"] in ("stop", "upgrade") and (rank <= _LOSSLESS_RANK_COUNT or not run_plan.is_overloaded()):
                detail = (
                    f"{capture.stream} at rank {rank}, after the stop at {fault['site']}; tick spread {spread_us} us"
                )
                result.violations.append(Violation("stop.frame_loss", timeline.name, capture.time_us, detail))
    gap_ms = max(_measure_gap_ms(timeline, start_us - 100_000, start_us + 3 * SECOND_US) for timeline in timelines)
    result.summary.append(
        f"{start_us / 1e6:7.2f}  {fault['kind']:32}{fault['site']:5}{gap_ms:7}"
        f"{'storm' if fault['has_storm'] else missed_count:>8}"
        f"{_measure_quality(timelines, start_us, start_us + 2 * SECOND_US):9.3f}"
        f"{_measure_quality(timelines, end_us - 2_400_000, end_us - 400_000):7.3f}"
        f"{_count_message_losses(message_losses, start_us - 400_000, end_us - 400_000).total():15}"
    )


def _summarize_run(run: Run, timelines: list[Timeline]) -> list[str]:
    counts = collections.Counter(record["event"] for timeline in timelines for record in timeline.records)
    instants = [instant for timeline in timelines for instant in timeline.instants]
    message_count = sum(record["event"] == "message" for records in run.subscribers.values() for record in records)
    causes = collections.Counter(f"{item.reason}/{item.cause}" for timeline in timelines for item in timeline.refusals)
    return [
        f"{sum(len(instant.captures) for instant in instants)} frames, lacking "
        f"{sum(instant.missing_layer_count for instant in instants)} layers, in {len(instants)} instants, "
        f"{sum(instant.is_verified for instant in instants)} verified; {message_count} track messages",
        f"{counts['view_sent']} views, {counts['view_refused']} refused; stream refusals: {dict(causes.most_common())}",
        f"{counts['stall']} viewer stalls and {len(_get_operations(run, 'proxy_stall'))} proxy stalls over 20 ms; "
        f"clock tolerance {run.clock_error_us} us",
    ]


def _summarize_audience_and_reliable_tracks(run: Run, timelines: list[Timeline]) -> str:
    instant_count = sum(len(timeline.instants) for timeline in timelines if timeline.name in plan.SPECTATORS)
    counts = collections.Counter(record["event"] for records in run.reliable_subscribers.values() for record in records)
    return f"{instant_count} instants of spectators; {counts['message']} reliable messages and {counts['gap']} gaps"


def check_run(run: Run, run_plan: plan.Plan) -> Result:
    result = Result([*_check_load(run, run_plan), *_check_operations(run), *check_tracks(run)], [])
    result.violations += check_reliable_subscriptions(run, run_plan.duration_us)
    captures = index_captures(run.frames)
    timelines = [
        replay_viewer(name, records, captures, run_plan, run.clock_error_us) for name, records in run.viewers.items()
    ]
    faults = _get_operations(run, "fault")
    for timeline in timelines:
        result.violations += [*timeline.violations, *check_view_timers(timeline)]
        if timeline.name in plan.SPECTATORS:
            result.violations += _check_spectator(timeline, _get_operations(run, "edge_fault"))
        else:
            result.violations += check_reasons(timeline, run.frames, faults, run_plan)
        for fault in faults:
            if fault["kind"] == "revoke":
                result.violations += _check_revocation(timeline, fault["time_us"])
    result.violations += check_access(run, timelines)
    members = [timeline for timeline in timelines if timeline.name in set(plan.MEMBER_VIEWERS) - {plan.REVOKED_VIEWER}]
    for cut in _get_operations(run, "cut"):
        result.violations += _check_cut(cut, members)
    result.summary.append(
        " time_s  fault                           site  gap_ms  missed  quality  later  lost_messages"
    )
    message_losses = find_message_losses(run)
    for fault in faults:
        nearby = [capture for capture in captures.values() if abs(capture.time_us - fault["time_us"]) < plan.SLOT_US]
        _check_fault(fault, members, nearby, message_losses, run_plan, result)
    result.summary += _summarize_run(run, members)
    result.summary.append(_summarize_audience_and_reliable_tracks(run, timelines))
    result.violations.sort(key=lambda violation: violation.time_us)
    return result
