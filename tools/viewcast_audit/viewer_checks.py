"""The four promises as docs/scenarios.md states them, the layers and the timing claims, checked on one viewer's record.

replay_viewer turns the record into instants with their context, and checks what each must hold by itself. The timing
obligations are checked on that result. Each timer is extended by the viewer's own stalls.
"""

import bisect
import collections
import itertools
from collections.abc import Iterator
from dataclasses import dataclass, field

from .plan import FRAMES_PER_SECOND, SECOND_US, Plan, get_deadline_us, get_site
from .records import Record

_SYNC_WINDOW_US = 33_000
_VIEW_TIMEOUT_US = 500_000


@dataclass(frozen=True)
class Violation:
    check: str
    subject: str
    time_us: int
    detail: str


@dataclass(frozen=True, eq=False)
class Capture:
    """`index` counts the stream's frames, across restarts of its camera. The tuples have one item per layer."""

    stream: str
    index: int
    time_us: int
    digests: tuple[str, ...]
    keyframe_flags: tuple[bool, ...]


@dataclass(frozen=True)
class Instant:
    time_us: int
    view_id: int
    captures: list[Capture]
    latest_ranking: list[str]
    is_complete: bool
    is_verified: bool
    missing_layer_count: int


@dataclass
class Refusal:
    stream: str
    reason: str
    cause: str
    cause_site: str
    start_time_us: int
    end_time_us: int


@dataclass
class Timeline:
    name: str
    records: list[Record]
    instants: list[Instant] = field(default_factory=list)
    refusals: list[Refusal] = field(default_factory=list)
    violations: list[Violation] = field(default_factory=list)

    def get_records(self, event: str) -> list[Record]:
        return [record for record in self.records if record["event"] == event]

    def get_instants(self, start_us: int, end_us: int) -> list[Instant]:
        first, last = (
            bisect.bisect(self.instants, time_us, key=lambda item: item.time_us) for time_us in (start_us, end_us)
        )
        return self.instants[first:last]

    def get_ranking(self, time_us: int) -> list[str]:
        """Returns the latest ranking that was sent before `time_us`."""
        rankings: list[list[str]] = [
            view["ranking"] for view in self.get_records("view_sent") if view["time_us"] < time_us
        ]
        return rankings[-1]

    def get_end_time_us(self) -> int:
        return self.records[-1]["time_us"]

    def extend_by_stalls(self, start_time_us: int, duration_us: int) -> int:
        """Returns the time at which the viewer has run for `duration_us` since `start_time_us`."""
        end_time_us = start_time_us + duration_us
        for stall in self.get_records("stall"):
            stall_start_us = max(start_time_us, stall["time_us"] - stall["duration_us"])
            if stall_start_us <= end_time_us:
                end_time_us += max(0, stall["time_us"] - stall_start_us)
        return end_time_us


def index_captures(frames: list[Record]) -> dict[str, Capture]:
    counters: dict[str, Iterator[int]] = collections.defaultdict(itertools.count)
    return {
        frame["digests"][0]: Capture(
            frame["stream"],
            next(counters[frame["stream"]]),
            frame["time_us"],
            tuple(frame["digests"]),
            tuple(frame["keyframe_flags"]),
        )
        for frame in frames
    }


class _Replay:
    def __init__(self, timeline: Timeline, captures: dict[str, Capture], run_plan: Plan, clock_error_us: int) -> None:
        self._options = run_plan.get_viewer_options(timeline.name)
        self._timeline = timeline
        self._captures = captures
        self._clock_error_us = clock_error_us
        self._time_us = 0
        self._rankings: dict[int, list[str]] = {0: []}
        self._latest_id = self._acked_id = self._effective_id = 0
        self._granted: set[str] = set()
        self._refused: dict[str, Refusal] = {}
        # For each stream and layer index: the index of the last delivered frame.
        self._last_indexes: dict[tuple[str, int], int] = {}
        # For each stream of the latest view: when it was last requested, delivered or standing refused.
        self._answer_times_us: dict[str, int] = {}

    def _require(self, condition: bool, check: str, detail: str) -> None:
        if not condition:
            self._timeline.violations.append(Violation(check, self._timeline.name, self._time_us, detail))

    def apply_record(self, record: Record) -> None:
        self._time_us = record["time_us"]
        self._check_silence()
        match record["event"]:
            case "view_sent":
                self._require(record["view_id"] > self._latest_id, "view.id_order", f"view {record['view_id']}")
                self._latest_id = record["view_id"]
                self._rankings[self._latest_id] = record["ranking"]
                times_us = self._answer_times_us
                self._answer_times_us = {stream: times_us.get(stream, self._time_us) for stream in record["ranking"]}
                self._expire_statuses()
            case "view_acked":
                self._acked_id = max(self._acked_id, record["view_id"])
            case "status":
                self._clear_status(record["stream"])
                if record["state"] == "granted":
                    self._granted.add(record["stream"])
                else:
                    cause, cause_site = record["cause"]
                    end_time_us = self._timeline.get_end_time_us()
                    refusal = Refusal(record["stream"], record["state"], cause, cause_site, self._time_us, end_time_us)
                    self._refused[refusal.stream] = refusal
                    self._timeline.refusals.append(refusal)
            case "instant":
                self._apply_instant(record)

    def _clear_status(self, stream: str) -> None:
        self._granted.discard(stream)
        if refusal := self._refused.pop(stream, None):
            refusal.end_time_us = self._time_us

    def _expire_statuses(self) -> None:
        ranked = {*self._rankings[self._latest_id], *self._rankings.get(self._effective_id, [])}
        for stream in {*self._granted, *self._refused} - ranked:
            self._clear_status(stream)

    def _check_silence(self) -> None:
        for stream, time_us in self._answer_times_us.items():
            if stream in self._refused and self._refused[stream].cause != "frame_missing":
                self._answer_times_us[stream] = self._time_us
            elif self._time_us - time_us > SECOND_US and self._time_us > self._timeline.extend_by_stalls(
                time_us, SECOND_US
            ):
                self._require(False, "rank.silence", f"{stream} neither delivered nor refused since {time_us} us")
                self._answer_times_us[stream] = self._time_us

    def _apply_instant(self, record: Record) -> None:
        view_id = record["view_id"]
        self._require(view_id >= self._effective_id, "view.regression", f"view {view_id} after {self._effective_id}")
        self._require(view_id <= self._acked_id, "view.unacknowledged", f"view {view_id}")
        self._effective_id = view_id
        streams = [stream for stream, *_ in record["frames"]]
        captures, missing_layer_count = [], 0
        for stream, *digests in record["frames"]:
            if capture := self._check_frame(stream, digests[0]):
                captures.append(capture)
                missing_layer_count += self._check_layers(capture, digests)
        ranking = self._rankings.get(view_id, [])
        self._check_rank_order(streams, ranking)
        for stream in streams:
            if stream in self._answer_times_us:
                self._answer_times_us[stream] = self._time_us
        if captures:
            self._check_synchronization(captures)
            self._check_timing_claims(record, captures)
            is_verified = record["is_deadline_verified"] and record["is_window_verified"]
            is_complete = all(stream in streams or stream in self._refused for stream in ranking)
            latest_ranking = self._rankings[self._latest_id]
            self._timeline.instants.append(
                Instant(self._time_us, view_id, captures, latest_ranking, is_complete, is_verified, missing_layer_count)
            )
        self._expire_statuses()

    def _check_frame(self, stream: str, digest: str) -> Capture | None:
        capture = self._captures.get(digest)
        if capture is None or capture.stream != stream:
            self._require(False, "integrity.digest", f"{stream} never sent {digest}")
            return None
        age_us = self._time_us - capture.time_us
        max_age_us = get_deadline_us(self._timeline.name) + self._clock_error_us
        self._require(age_us <= max_age_us, "integrity.late", f"{stream}: {age_us} us")
        previous_index = self._last_indexes.get((stream, 0), -1)
        self._require(
            capture.index > previous_index, "integrity.order", f"{stream}: {capture.index} after {previous_index}"
        )
        return capture

    def _check_layers(self, capture: Capture, digests: list[str]) -> int:
        """Returns how many of the layers that the viewer requested are missing."""
        detail = f"{capture.stream}: frame {capture.index} with {len(digests)} layers"
        requested_count = self._options.layer_limits.get(capture.stream, len(capture.digests))
        self._require(tuple(digests) == capture.digests[: len(digests)], "layer.digest", detail)
        self._require(len(digests) <= requested_count, "layer.limit", detail)
        self._require(self._options.accepts_partial_frames or len(digests) == requested_count, "layer.partial", detail)
        for layer_index, is_keyframe in enumerate(capture.keyframe_flags[: len(digests)]):
            is_decodable = is_keyframe or self._last_indexes.get((capture.stream, layer_index)) == capture.index - 1
            self._require(is_decodable, "integrity.undecodable", f"{detail}, layer {layer_index}")
            self._last_indexes[capture.stream, layer_index] = capture.index
        return requested_count - len(digests)

    def _check_rank_order(self, streams: list[str], ranking: list[str]) -> None:
        self._require(all(stream in ranking for stream in streams), "rank.unranked", f"{streams} for {ranking}")
        self._require(self._granted.issuperset(streams), "rank.not_granted", f"{set(streams) - self._granted}")
        lowest_rank = max((rank for rank, stream in enumerate(ranking) if stream in streams), default=0)
        for stream in ranking[:lowest_rank]:
            self._require(stream in streams or stream in self._refused, "rank.missing", stream)

    def _measure_scoped_spread_us(self, captures: list[Capture]) -> int:
        """Returns the largest distance between two captures to which the viewer's sync window applies."""
        return max(
            first.time_us - second.time_us
            for first, second in itertools.product(captures, repeat=2)
            if not self._options.has_site_scope or get_site(first.stream) == get_site(second.stream)
        )

    def _check_timing_claims(self, record: Record, captures: list[Capture]) -> None:
        times_us = [capture.time_us for capture in captures]
        spread_us, claimed_us = max(times_us) - min(times_us), record["worst_case_spread_us"]
        is_bounded = spread_us <= claimed_us + self._clock_error_us
        self._require(is_bounded, "timing.spread_claim", f"{spread_us} us; claimed at most {claimed_us}")

    def _check_synchronization(self, captures: list[Capture]) -> None:
        times_us = [capture.time_us for capture in captures]
        for spread_us, window_us in (
            (self._measure_scoped_spread_us(captures), _SYNC_WINDOW_US),
            (max(times_us) - min(times_us), _SYNC_WINDOW_US + SECOND_US / FRAMES_PER_SECOND),
        ):
            self._require(spread_us <= window_us + self._clock_error_us, "sync.spread", f"{spread_us} us")
        for previous in self._timeline.instants[-1:]:
            previous_time_us = min(capture.time_us for capture in previous.captures)
            self._require(
                min(times_us) > previous_time_us, "sync.order", f"{min(times_us)} after {previous_time_us} us"
            )


def replay_viewer(
    name: str, records: list[Record], captures: dict[str, Capture], run_plan: Plan, clock_error_us: int
) -> Timeline:
    timeline = Timeline(name, records)
    replay = _Replay(timeline, captures, run_plan, clock_error_us)
    for record in records:
        replay.apply_record(record)
    return timeline


def check_view_timers(timeline: Timeline) -> Iterator[Violation]:
    answers = [(instant.time_us, instant.view_id) for instant in timeline.instants if instant.is_complete]
    answers += [(record["time_us"], record["view_id"]) for record in timeline.get_records("view_refused")]
    for view in timeline.get_records("view_sent"):
        limit_us = timeline.extend_by_stalls(view["time_us"], _VIEW_TIMEOUT_US)
        is_answered = any(time_us <= limit_us and view_id >= view["view_id"] for time_us, view_id in answers)
        if not is_answered and limit_us < timeline.get_end_time_us():
            yield Violation("view.timeout", timeline.name, view["time_us"], f"view {view['view_id']} has no answer")
