"""Draws a folder of results, one folder for each size: `python -m benchmarks.climb.plot FOLDER`."""

import json
import sys
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

from .. import charts

PROMISED_PERCENT = 80


def results(folder: Path, name: str, program: str) -> list[dict]:
    """Of one experiment, smallest cluster first."""
    found = [json.loads(path.read_text()) for path in folder.glob(f"*/{name}.json")]
    summaries = [result[program] | {"machines": result["machines"]} for result in found if result[program]]
    return sorted(summaries, key=lambda summary: summary["nodes"])


def draw_rates(folder: Path) -> Figure:
    figure = Figure(figsize=(9, 3.4), layout="constrained")
    figure.suptitle("Tasks of 0.5 ms that tasks create, 750 a second for each node (measured)", fontweight="bold")
    rate, overhead = figure.subplots(1, 2, sharex=True)
    for engine, colour in ("upwell", charts.BLUE), ("ray", charts.RED):
        for shape, name, line in ("even", "rate", "o-"), ("skewed", "skewed-rate", "s--"):
            runs, label = results(folder, f"{engine}-{name}", "fleet"), f"{engine.title()}, {shape}"
            nodes = [run["nodes"] for run in runs]
            if not runs:
                continue
            rate.plot(nodes, [run["per_s"] / run["nodes"] for run in runs], line, color=colour, label=label)
            overhead.plot(nodes, [run["overhead"]["p99_ms"] for run in runs], line, color=colour)
    runs = results(folder, "upwell-rate", "fleet")
    floor = [run["nodes"] for run in runs], [run["bare_round_trip"]["p99_ms"] for run in runs]
    overhead.plot(*floor, ":", color="grey", label="bare round trip, even")
    rate.set(xscale="log", xlabel="nodes", title="Done a second, for each node", ylim=(0, None))
    overhead.set(yscale="log", xlabel="nodes", title="Overhead at p99, ms")
    rate.legend()
    overhead.legend()
    return figure


def draw_faults(folder: Path) -> Figure:
    figure = Figure(figsize=(9, 3.4), layout="constrained")
    figure.suptitle("The main job, with twenty simulators to a core, after a fault (measured)", fontweight="bold")
    deaths, partition = figure.subplots(1, 2, sharey=True)
    _draw_shares(deaths, "Machines die", results(folder, "upwell-deaths", "training"))
    _draw_shares(partition, "A tenth is cut off", results(folder, "upwell-partition", "training"))
    for run in results(folder, "ray-deaths", "training"):
        _draw_share(deaths, run, f"Ray, {run['nodes']} nodes", linestyle="--")
    deaths.set_ylabel("% of the survivors' old rate")
    deaths.legend()
    return figure


def _draw_shares(axes: Axes, title: str, runs: list[dict]) -> None:
    for run in runs:
        _draw_share(axes, run, f"{run['nodes']:,} nodes")
    axes.axhline(PROMISED_PERCENT, color="grey", linestyle=":")
    axes.set(title=title, xlabel="seconds", ylim=(0, 130))


def _draw_share(axes: Axes, run: dict, label: str, **style) -> None:
    shares = run["fault"]["share_each_second"]
    axes.plot(range(1, len(shares) + 1), [100 * share for share in shares], label=label, **style)


if __name__ == "__main__":
    with charts.style():
        folder = Path(sys.argv[1])
        charts.save(draw_rates(folder), folder / "rates.svg")
        charts.save(draw_faults(folder), folder / "faults.svg")
