"""The four promises, checked on one viewer's record as docs/scenarios.md states them.

replay_viewer turns the record into instants with their context, and checks what each must hold by itself. The timing
obligations are checked on that result. Each timer is extended by the viewer's own stalls.
"""

import collections
import itertools
from collections.abc import Iterator
from dataclasses import dataclass, field

from .plan import DEADLINE_MS, SECOND_US
from .records import Record

_SYNC_WINDOW_US = 33_000
_ABSENCE_AGE_US = 250_000
_VIEW_TIMEOUT_US = 500_000


@dataclass(frozen=True)
class Violation:
    check: str
    subject: str
    time_us: int
    detail: str


@dataclass(frozen=True)
class Capture:
    """`index` counts the stream's frames, across restarts of its camera."""

    stream: str
    index: int
    time_us: int
    is_keyframe: bool


@dataclass(frozen=True)
class Instant:
    time_us: int
    view_id: int
    captures: list[Capture]
    latest_ranking: list[str]
    is_complete: bool


@dataclass
class Refusal:
    stream: str
    reason: str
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
        frame["digest"]: Capture(
            frame["stream"], next(counters[frame["stream"]]), frame["time_us"], frame["is_keyframe"]
        )
        for frame in frames
    }


class _Replay:
    def __init__(self, timeline: Timeline, captures: dict[str, Capture], clock_error_us: int) -> None:
        self._timeline = timeline
        self._captures = captures
        self._clock_error_us = clock_error_us
        self._time_us = 0
        self._rankings: dict[int, list[str]] = {0: []}
        self._latest_id = self._acked_id = self._effective_id = 0
        self._granted: set[str] = set()
        self._refused: dict[str, Refusal] = {}
        self._last_captures: dict[str, Capture] = {}
        self._delivery_times_us: dict[str, int] = {}
        self._absence_times_us: dict[str, list[int]] = collections.defaultdict(list)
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
                    refusal = Refusal(
                        record["stream"], record["state"], self._time_us, self._timeline.get_end_time_us()
                    )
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
            if stream in self._refused:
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
        captures = [capture for stream, digest in record["frames"] if (capture := self._check_frame(stream, digest))]
        streams = [stream for stream, _ in record["frames"]]
        ranking = self._rankings.get(view_id, [])
        self._check_rank_order(streams, ranking)
        for stream in streams:
            self._delivery_times_us[stream] = self._time_us
            if stream in self._answer_times_us:
                self._answer_times_us[stream] = self._time_us
        if captures:
            self._check_synchronization([capture.time_us for capture in captures])
            is_complete = all(stream in streams or stream in self._refused for stream in ranking)
            latest_ranking = self._rankings[self._latest_id]
            self._timeline.instants.append(Instant(self._time_us, view_id, captures, latest_ranking, is_complete))
        self._expire_statuses()

    def _check_frame(self, stream: str, digest: str) -> Capture | None:
        capture = self._captures.get(digest)
        if capture is None or capture.stream != stream:
            self._require(False, "integrity.digest", f"{stream} never sent {digest}")
            return None
        age_us = self._time_us - capture.time_us
        self._require(age_us <= DEADLINE_MS * 1000 + self._clock_error_us, "integrity.late", f"{stream}: {age_us} us")
        previous_index = self._last_captures[stream].index if stream in self._last_captures else -2
        detail = f"{stream}: frame {capture.index} after {previous_index}"
        self._require(capture.index > previous_index, "integrity.order", detail)
        self._require(capture.is_keyframe or capture.index == previous_index + 1, "integrity.undecodable", detail)
        self._last_captures[stream] = capture
        return capture

    def _check_rank_order(self, streams: list[str], ranking: list[str]) -> None:
        self._require(all(stream in ranking for stream in streams), "rank.unranked", f"{streams} for {ranking}")
        self._require(self._granted.issuperset(streams), "rank.not_granted", f"{set(streams) - self._granted}")
        lowest_rank = max((rank for rank, stream in enumerate(ranking) if stream in streams), default=0)
        previous_times_us = [instant.time_us for instant in self._timeline.instants[-2:]]
        for stream in ranking[:lowest_rank]:
            if stream in streams or stream in self._refused:
                continue
            delivery_time_us = self._delivery_times_us.get(stream, -SECOND_US)
            self._require(self._time_us - delivery_time_us <= _ABSENCE_AGE_US, "rank.missing", stream)
            absences_us = self._absence_times_us[stream]
            recent_count = sum(self._time_us - time_us < 10 * SECOND_US for time_us in absences_us)
            is_third_in_a_row = len(absences_us) >= 2 and absences_us[-2:] == previous_times_us
            self._require(recent_count < 3 and not is_third_in_a_row, "rank.absences", stream)
            absences_us.append(self._time_us)

    def _check_synchronization(self, times_us: list[int]) -> None:
        spread_us = max(times_us) - min(times_us)
        self._require(spread_us <= _SYNC_WINDOW_US + self._clock_error_us, "sync.spread", f"{spread_us} us")
        for previous in self._timeline.instants[-1:]:
            previous_time_us = min(capture.time_us for capture in previous.captures)
            self._require(
                min(times_us) > previous_time_us, "sync.order", f"{min(times_us)} after {previous_time_us} us"
            )


def replay_viewer(name: str, records: list[Record], captures: dict[str, Capture], clock_error_us: int) -> Timeline:
    timeline = Timeline(name, records)
    replay = _Replay(timeline, captures, clock_error_us)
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
