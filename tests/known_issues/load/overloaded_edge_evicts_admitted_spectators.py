"""Under a steady overload, an edge admits and then evicts about a thousand spectators every few seconds.

docs/public-show.md: an edge that runs short of CPU time "first withholds upper layers from all its viewers. It then
refuses newcomers". The window starts 10 s after the last spectator has first dialed. A spectator must then be either
served or refused: those with an intermittent picture may be at most half as many as those with a steady one. The
control sends an audience that fits.
"""

from harness.case import run_case
from harness.overloaded_edge import SPECTATOR_COUNT, run_overload


def run_show():
    result, _ = run_overload()
    counts = result["counts"]
    steady_count = counts["without_gap_over_500_ms"]
    intermittent_count = SPECTATOR_COUNT - steady_count - counts["blank"]
    return (
        not (steady_count < 250 or intermittent_count > steady_count // 2),
        "steady pictures or refusals",
        (
            f"of {SPECTATOR_COUNT} spectators, {steady_count} had a steady picture, and "
            f"{intermittent_count} an intermittent "
            f"one (limit: {steady_count // 2})"
        ),
    )


run_case(run_show, expected_failure="intermittent")
