"""Pictures of the measurements that are curves."""

from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

from .. import charts
from ..charts import BLUE, RED

GREY = "#777777"
TARGET_S = 5


def draw(what: str, result: dict, path: Path) -> None:
    """Does nothing for a measurement that has no curve."""
    picture = {"ages": _ages, "history": _history, "producer": _producer, "hour": _hour}.get(what)
    if picture:
        with charts.style():
            figure = Figure(figsize=(5.2, 3.2), layout="constrained")
            axes = figure.subplots()
            picture(axes, result)
            axes.set_ylim(bottom=0)
            axes.legend()
            charts.save(figure, path)


def _line(axes: Axes, points: list[dict], x: str, y: str, label: str, color: str) -> None:
    axes.plot([point[x] for point in points], [point[y] for point in points], marker="o", color=color, label=label)


def _frame_revivals(axes: Axes, title: str) -> None:
    axes.axhline(TARGET_S, color=GREY, linestyle=":", label="target")
    axes.set(title=f"{title} (measured)", xscale="log", xlabel="calls", ylabel="seconds from its machine's death")


def _ages(axes: Axes, result: dict) -> None:
    for checkpoints, label, color in [(True, "with checkpoints", BLUE), (False, "cannot be pickled", RED)]:
        points = [point for point in result["points"] if point["checkpoints"] == checkpoints]
        _line(axes, points, "calls", "back_s", label, color)
    _frame_revivals(axes, "An old actor's first answer")


def _history(axes: Axes, result: dict) -> None:
    _line(axes, result["points"], "calls", "back_s", "one task made every call", BLUE)
    _frame_revivals(axes, "An actor that dies with its caller")


def _producer(axes: Axes, result: dict) -> None:
    _line(axes, result["points"], "second", "node_mb", "its node's memory", BLUE)
    axes.set(title="A producer whose tasks never finish (measured)", xlabel="seconds", ylabel="MB")


def _hour(axes: Axes, result: dict) -> None:
    _line(axes, result["levels"], "minute", "memory_mb", "memory", BLUE)
    _line(axes, result["levels"], "minute", "disk_mb", "disk", RED)
    axes.set(title="The main job, with a kill between points (measured)", xlabel="minutes", ylabel="MB in all")
