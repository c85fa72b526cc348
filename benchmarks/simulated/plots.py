"""The curves, each with and without its defence."""

from collections.abc import Callable
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

from .. import charts
from ..charts import BLUE, RED
from .results import Report, Results, count, rate, sample_ends_s, work_rates

BLUES = [BLUE, "#3fa0c8", "#2a9d6f"]
PANEL_INCHES = (3.7, 2.9)


def draw(results: Results, folder: Path) -> None:
    pictures = {"nodes": _nodes, "hot": _hot, "disaster": _disaster, "old-actors": _old_actors}
    with charts.style():
        for name, picture in pictures.items():
            charts.save(picture(results), folder / f"{name}.svg")


def _panels(title: str, rows: int, columns: int) -> tuple[Figure, list[Axes]]:
    figure = Figure(figsize=(PANEL_INCHES[0] * columns, PANEL_INCHES[1] * rows + 0.3), layout="constrained")
    figure.suptitle(f"{title} (simulated)", fontweight="bold")
    return figure, list(figure.subplots(rows, columns, squeeze=False).flat)


def _line(axes: Axes, curve: dict, figure: Callable[[Report], float], label: str, color: str, style: str = "-") -> None:
    axes.plot(list(curve), [figure(report) for report in curve.values()], style, marker="o", color=color, label=label)
    axes.set_xscale("log")
    axes.set_xticks(list(curve), [f"{point:,}" for point in curve])
    axes.set_xticks([], minor=True)


def _nodes(results: Results) -> Figure:
    figure, panels = _panels("What a node pays as the cluster grows, at the same load for each", 2, 3)
    costs = {
        "Node's thread, % busy": lambda it, which: rate(it["load"], "node_cpu_us", which) / 1e4,
        "Messages a second": lambda it, which: rate(it["load"], "messages", which),
        "Messages, MB a second": lambda it, which: rate(it["load"], "message_bytes", which) / 1e6,
        "Peers talked to": lambda it, which: it["peers"][which],
    }
    engines = [(results.curve("steady"), "Upwell", BLUES[0]), (results.curve("steady-top-down"), "one scheduler", RED)]
    for curve, engine, color in engines:
        for which, whose, style in [("median", "median", "-"), ("most", "busiest", "--")]:
            for axes, (title, cost) in zip(panels, costs.items(), strict=False):
                _line(axes, curve, lambda it, f=cost, w=which: f(it, w), f"{engine}: {whose} node", color, style)
                axes.set_title(title)
            if engine == "Upwell":
                _line(panels[4], curve, lambda it, w=which: it["heap_bytes"][w] / 1e6, whose, color, style)
        _line(panels[5], curve, lambda it: 100 * rate(it["load"], "tasks") / it["tasks_offered_per_s"], engine, color)
    panels[4].set_title("Heap, MB")
    panels[5].set_title("Tasks done, % of those due")
    for axes in panels:
        axes.set(xlabel="nodes", ylim=(0, axes.get_ylim()[1] * 1.1))
    figure.legend(*panels[0].get_legend_handles_labels(), loc="outside lower center", ncols=4)
    return figure


def _hot(results: Results) -> Figure:
    figure, panels = _panels("What everyone wants at once", 1, 3)
    figures = [
        ("hot-things", "10 MB of weights: most sends by a node", lambda it: count(it["weights"], "blobs_sent", "most")),
        ("hot-things", "Seconds until every node has them", lambda it: it["weights"]["seconds"]),
        ("membership", "A death: busiest coordinator's messages", lambda it: _messages(it["death"])),
    ]
    for axes, (scenario, title, measure) in zip(panels, figures, strict=True):
        _line(axes, results.curve(scenario), measure, "Upwell", BLUES[0])
        _line(axes, results.curve(f"{scenario}-no-trees"), measure, "without trees", RED)
        axes.set(title=title, xlabel="nodes", yscale="log")
    panels[0].legend()
    return figure


def _messages(period: dict) -> float:
    return count(period, "coordination_messages", "most")


def _disaster(results: Results) -> Figure:
    figure, (work, chains, depth, copies, puts, tasks) = _panels("Machines die together, at time 0", 2, 3)
    runs = [(*run, color) for run, color in zip(results.curve("disaster").items(), BLUES, strict=False)]
    runs += [("undefended", report, RED) for report in results.curve("disaster-unrationed").values()]
    for label, report, color in runs:
        ends_s, back_s = sample_ends_s(report), report["chains_back_s"]
        work.plot([0, *ends_s], [100, *(100 * share for share in work_rates(report))], color=color, label=label)
        counts = [*range(len(back_s) + 1), len(back_s)]
        chains.step([0, *back_s, ends_s[-1]], [100 * n / report["chains_read"] for n in counts], color, where="post")
        received = [rate(period, "blob_bytes_received") / period["nodes"] / 1e6 for period in report["timeline"]]
        copies.plot(ends_s, received, color=color)
        for axes, timed in [(puts, "large_put"), (tasks, "task_overhead")]:
            axes.plot(ends_s, [period[timed]["p99_ms"] for period in report["timeline"]], color=color)
    puts.set(title="A put of 10 MB, p99 in ms", xlabel="seconds", yscale="log")
    tasks.set(title="Task overhead, p99 in ms", xlabel="seconds", yscale="log")
    work.axhline(80, color="grey", linestyle=":")
    work.set(title="New work, % of the old rate", xlabel="seconds", ylim=(0, 110))
    work.legend()
    chains.set(title="Chains that have answered, %", xlabel="seconds")
    copies.set(title="Blobs into the mean node, MB/s", xlabel="seconds", ylim=(0, None))
    for curve, color in [("depth", BLUES[0]), ("depth-unrationed", RED)]:
        _line(depth, results.curve(curve), lambda it: max(it["chains_back_s"], default=float("nan")), curve, color)
    depth.set(title="Seconds until a chain answers", xlabel="depth, on 40 idle nodes", ylim=(0, None))
    return figure


def _old_actors(results: Results) -> Figure:
    figure, (axes,) = _panels("Its machine dies", 1, 1)
    for curve, label, color in [("old", "Upwell", BLUES[0]), ("old-unpicklable", "without checkpoints", RED)]:
        _line(axes, results.curve(curve), lambda it: it["return_s"], label, color)
    axes.set(title="Seconds until an old actor answers", xlabel="calls behind it", yscale="log")
    axes.legend()
    return figure
