"""One panel for each figure: a bar for the median run, and a dot for every run."""

import statistics
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import PercentFormatter, StrMethodFormatter

from .. import charts

COLOURS = ["#a8adb4", "#6fb3d2", "#1d6f9c"]
INK = "#24292f"
P99_GOAL_MS = 5


def draw(figures: dict, path: Path) -> None:
    runs = dict(list(figures["runs"].items())[: len(COLOURS)])
    with charts.style({"text.color": INK}):
        chart = Figure(figsize=(9.5, 2.4), layout="constrained")
        chart.suptitle(
            f"The main job: {figures['nodes']} nodes on one machine of {figures['cores']} cores, simulators on 75% of "
            f"them, {figures['seconds']:g} s a run. Bars are medians, dots are runs.",
            fontsize=9,
        )
        useful, *overheads = chart.subplots(1, 3, sharey=True)
        useful.invert_yaxis()
        _panel(useful, "Useful utilisation (more is better)", runs, "utilisation", "{:.0%}")
        useful.set_xlim(0, 1)
        useful.xaxis.set_major_formatter(PercentFormatter(1))
        for axes, what, figure in zip(overheads, ["Task", "Actor call"], ["task_p99_ms", "actor_p99_ms"], strict=True):
            _panel(axes, f"{what} overhead, p99 (log scale)", runs, figure, "{:,.1f} ms")
            axes.set_xscale("log")
            axes.set_xlim(1, 12 * max(run[figure] for own in runs.values() for run in own))
            axes.xaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
            axes.axvline(P99_GOAL_MS, color=INK, linestyle=":", linewidth=0.8)
            axes.set_xlabel(f"ms; the dotted line is the goal of {P99_GOAL_MS}")
        charts.save(chart, path)


def _panel(axes: Axes, title: str, runs: dict[str, list[dict]], figure: str, label: str) -> None:
    for (name, own), colour in zip(runs.items(), COLOURS, strict=True):
        values = [run[figure] for run in own]
        median = statistics.median(values)
        axes.barh(name, median, color=colour, height=0.6)
        axes.plot(values, [name] * len(values), ".", color=INK, markersize=4)
        axes.annotate(label.format(median), (max(values), name), (6, 0), textcoords="offset points", va="center")
    axes.set_title(title, fontsize=9, loc="left")
    axes.tick_params(axis="y", length=0)
