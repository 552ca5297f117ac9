"""What docs/tracks.md promises about reliable subscriptions.

The audit never restarts a track's publisher, and no outage lasts 60 s. A track therefore has one epoch, whose sequence
numbers start at 1, and no gap may be `lost`.
"""

from collections.abc import Iterator

from . import plan
from .records import Record, Run
from .viewer_checks import Violation

# Messages that are captured this long before the run's end must have arrived.
_CATCH_UP_US = 2 * plan.SECOND_US
# Data stays private for up to one round trip after `air on`.
_PRIVATE_AFTER_ON_US = plan.SECOND_US


def _list_published_messages(run: Run, track: str) -> list[Record]:
    records = [record for record in run.tracks if record["track"] == track]
    refused_times_us = {record["time_us"] for record in records if record["event"] == "limit"}
    return [record for record in records if record["time_us"] not in refused_times_us]


def _may_be_withheld(run: Run, site: str, message: Record, report_time_us: int) -> bool:
    """Whether the message's site was off the air between its capture and `report_time_us`."""
    return any(
        period["event"] == "off_air"
        and period["site"] == plan.get_site(message["track"]) != site
        and period["time_us"] < report_time_us + plan.SECOND_US
        and message["time_us"] < period["end_time_us"] + _PRIVATE_AFTER_ON_US
        for period in run.operations
    )


def _check_track(run: Run, site: str, track: str, duration_us: int) -> Iterator[Violation]:
    subscription, *all_records = run.reliable_subscribers[site]
    records = [record for record in all_records if record["track"] == track]
    messages = _list_published_messages(run, track)
    subject = f"{track} at {site}"
    # A subscription may start with messages that were captured before it.
    first_sequence = 1 + sum(message["time_us"] < subscription["time_us"] for message in messages)
    next_sequence = min([first_sequence, *(record["sequence"] for record in records[:1])])
    for record in records:
        time_us, sequence = record["time_us"], record["sequence"]
        if sequence != next_sequence:
            yield Violation("reliable.order", subject, time_us, f"sequence {sequence}; expected {next_sequence}")
        next_sequence = sequence + record.get("count", 1)
        covered = messages[sequence - 1 : next_sequence - 1]
        if record["event"] == "gap":
            is_withheld = all(_may_be_withheld(run, site, message, time_us) for message in covered)
            if record["reason"] != "withheld" or not is_withheld:
                yield Violation(
                    "reliable.gap", subject, time_us, f"{record['count']} {record['reason']} from {sequence}"
                )
        elif [message["digest"] for message in covered] != [record["digest"]]:
            yield Violation("reliable.digest", subject, time_us, f"sequence {sequence} is not {record['digest']}")
        elif not record["is_late"] and time_us - covered[0]["time_us"] > plan.DEADLINE_MS * 1000 + run.clock_error_us:
            yield Violation("reliable.late", subject, time_us, f"sequence {sequence} lacks is_late")
    for message in messages[next_sequence - 1 : next_sequence]:
        if message["time_us"] < duration_us - _CATCH_UP_US:
            yield Violation("reliable.stall", subject, message["time_us"], f"nothing from sequence {next_sequence} on")


def check_reliable_subscriptions(run: Run, duration_us: int) -> Iterator[Violation]:
    for site in run.reliable_subscribers:
        for track in sorted({record["track"] for record in run.tracks}):
            yield from _check_track(run, site, track, duration_us)
