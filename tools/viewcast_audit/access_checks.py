"""What docs/privacy.md promises about a site that is off the air, and docs/security.md about a guest."""

from collections.abc import Iterator

from . import plan
from .records import Record, Run
from .viewer_checks import Timeline, Violation

# The time that a command may take to change a remote viewer's status.
_REPORT_DELAY_US = 2 * plan.SECOND_US


def _list_off_air_periods(run: Run) -> list[Record]:
    """Each period lasts from the exit of `air off` at `time_us` to the start of `air on` at `end_time_us`."""
    return [record for record in run.operations if record["event"] == "off_air"]


def _is_withheld(periods: list[Record], source: str, receiver: str, time_us: int, margin_us: int = 0) -> bool:
    """Whether `source` is off the air for `receiver` within `margin_us` of `time_us`."""
    return any(
        period["time_us"] - margin_us < time_us < period["end_time_us"] + margin_us
        and period["site"] == plan.get_site(source) != plan.get_site(receiver)
        for period in periods
    )


def _list_deliveries(run: Run, timelines: list[Timeline]) -> Iterator[tuple[str, str, int]]:
    """Yields the source, the receiver and the true capture time of each delivered frame and track message."""
    for timeline in timelines:
        for instant in timeline.instants:
            yield from ((capture.stream, timeline.name, capture.time_us) for capture in instant.captures)
    messages = {record["digest"]: record for record in run.tracks if record["event"] == "message"}
    for site, records in (*run.subscribers.items(), *run.reliable_subscribers.items()):
        for message in filter(None, (messages.get(record.get("digest")) for record in records)):
            yield message["track"], f"{site}/{plan.SUBSCRIBER_NAME}", message["time_us"]


def check_access(run: Run, timelines: list[Timeline]) -> Iterator[Violation]:
    periods = _list_off_air_periods(run)
    for period in periods:
        if any(period["exit_codes"]):
            yield Violation("air.exit", period["site"], period["time_us"], f"off and on: {period['exit_codes']}")
    has_guest_frame = False
    for source, receiver, time_us in _list_deliveries(run, timelines):
        has_guest_frame |= receiver == plan.GUEST_VIEWER
        if _is_withheld(periods, source, receiver, time_us):
            yield Violation("air.leak", receiver, time_us, f"received {source}")
        if not plan.is_permitted(receiver, source):
            yield Violation("guest.leak", receiver, time_us, f"received {source}")
    if plan.GUEST_VIEWER in run.viewers and not has_guest_frame:
        yield Violation("guest.blank", plan.GUEST_VIEWER, 0, "received no frame")
    for timeline in timelines:
        for refusal in timeline.refusals:
            time_us, stream = refusal.start_time_us, refusal.stream
            if refusal.cause == "off_air" and not _is_withheld(
                periods, stream, timeline.name, time_us, _REPORT_DELAY_US
            ):
                yield Violation("air.reason", timeline.name, time_us, f"{stream} is on the air")
            if refusal.cause == "not_permitted" and plan.is_permitted(timeline.name, stream):
                yield Violation("guest.reason", timeline.name, time_us, f"{stream} is permitted")
