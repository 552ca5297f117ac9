"""The plots of docs/performance.md."""

import math
import statistics
from collections.abc import Sequence
from pathlib import Path

from matplotlib.figure import Figure

from viewcast_tools import tables
from viewcast_tools.runs import Result

PANEL_WIDTH_INCHES = 4.0
PANEL_HEIGHT_INCHES = 3.2
DOTS_PER_INCH = 90


def make_figure(panel_count: int) -> Figure:
    return Figure(
        figsize=(PANEL_WIDTH_INCHES * panel_count, PANEL_HEIGHT_INCHES), dpi=DOTS_PER_INCH, layout="constrained"
    )


def draw_policies(results: Sequence[Result], path: Path) -> None:
    figure = make_figure(3)
    axes = figure.subplots()
    by_policy = tables.group_results(results, lambda result: result.policy)
    by_scenario = tables.group_results(results, lambda result: result.scenario_name)
    width = 0.8 / len(by_policy)
    for index, (policy, group) in enumerate(by_policy.items()):
        qualities = [
            tables.compute_mean(runs, tables.get_quality)
            for runs in tables.group_results(group, lambda result: result.scenario_name).values()
        ]
        axes.bar([x - 0.4 + (index + 0.5) * width for x in range(len(qualities))], qualities, width, label=policy)
    bounds = [tables.compute_mean(group, lambda result: result.bound) for group in by_scenario.values()]
    positions = range(len(bounds))
    axes.hlines(bounds, [x - 0.45 for x in positions], [x + 0.45 for x in positions], color="black", label="bound")
    axes.set_xticks(positions, list(by_scenario), fontsize="small")
    axes.set(ylabel="view_quality", ylim=(0, 1.02))
    axes.legend(loc="center left", bbox_to_anchor=(1, 0.5), frameon=False)
    figure.savefig(path)


def draw_details(results: Sequence[Result], path: Path) -> None:
    """Draws each scenario's first run."""
    figure = make_figure(3)
    rank_axes, time_axes = figure.subplots(1, 2, width_ratios=(1, 2))
    for name, (result, *_) in tables.group_results(results, lambda result: result.scenario_name).items():
        shares = result.scores["delivery_by_rank"]
        rank_axes.plot(range(1, len(shares) + 1), shares, marker=".")
        time_axes.plot(result.scores["quality_by_second"], label=name)
    rank_axes.set(xlabel="rank", ylabel="share of remote frames delivered", ylim=(0, 1.02))
    time_axes.set(xlabel="time (s)", ylabel="view_quality of each second", ylim=(0, 1.05))
    time_axes.legend(loc="center left", bbox_to_anchor=(1, 0.5), frameon=False)
    figure.savefig(path)


def draw_scaling(results: Sequence[Result], path: Path) -> None:
    def make_cost_curves(field: str) -> dict[str, tables.Metric]:
        return {
            "median site": tables.make_cost_metric(field, statistics.median),
            "busiest site": tables.make_cost_metric(field, max),
        }

    panels: dict[str, dict[str, tables.Metric]] = {
        "view_quality": {"measured": tables.get_quality, "bound": lambda result: result.bound},
        "switch_ms": {name: tables.make_percentile_metric("switch_ms", name) for name in ("p50", "p99")},
        "control to other sites (kbit/s)": make_cost_curves("control_kbps"),
    }
    if any(result.cpu_cores for result in results):
        panels |= {
            "gateway CPU (cores)": make_cost_curves("cpu_cores"),
            "gateway memory (MB)": make_cost_curves("memory_mb"),
        }
    by_size = dict(sorted(tables.group_results(results, lambda result: result.site_count).items()))
    figure = make_figure(len(panels))
    for axes, (title, curves) in zip(figure.subplots(1, len(panels)), panels.items(), strict=True):
        for label, metric in curves.items():
            means = [tables.compute_mean(group, metric) for group in by_size.values()]
            axes.plot(list(by_size), [math.nan if mean is None else mean for mean in means], marker="o", label=label)
        axes.set_xscale("log", base=2)
        axes.set_xticks(list(by_size), [str(size) for size in by_size])
        axes.set(title=title, xlabel="sites", ylim=(0, None))
        axes.legend(frameon=False)
    figure.savefig(path)
