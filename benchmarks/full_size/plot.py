"""Draws the useful rate of the main job through its faults, from the reports of one or more runs."""

import argparse
import json
from pathlib import Path

from matplotlib.figure import Figure

from .. import charts
from .faults import Timetable

MODES = {"declared": "Declared", "ordinary": "Ordinary code, default settings"}
FAULTS = {"nodes_die": "nodes freeze", "machines_die": "machines freeze", "cut": "a tenth cut off", "heal": "healed"}
TARGET = 0.8


def draw(steps: list[dict]) -> Figure:
    starts_s = [getattr(Timetable(), fault) for fault in FAULTS]
    figure = Figure(figsize=(7, 5), layout="constrained")
    panels = figure.subplots(len(MODES), sharex=True)
    for panel, (mode, title) in zip(panels, MODES.items(), strict=True):
        for step in (it for it in steps if it["step"] == mode and it.get("training")):
            stages = zip(starts_s, step["training"]["stages"], strict=True)
            points = [point for start_s, stage in stages for point in enumerate(stage["share_each_second"], start_s)]
            panel.plot(*zip(*points, strict=True), label=f"{step['nodes']:,} nodes")
        for start_s, name in zip(starts_s, FAULTS.values(), strict=True):
            panel.axvline(start_s, color="grey", linewidth=0.5)
            panel.annotate(name, (start_s + 0.5, 1.27), color="grey")
        panel.axhline(TARGET, color="grey", linestyle=":")
        panel.set(title=title, ylim=(0, 1.35), ylabel="Rate for each surviving core,\nof that before")
        panel.legend(loc="lower right")
    panels[-1].set_xlabel("Seconds")
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.full_size.plot", description=__doc__)
    parser.add_argument("reports", nargs="+", type=Path, metavar="STEPS.JSONL")
    parser.add_argument("--out", type=Path, required=True, metavar="FILE")
    args = parser.parse_args()
    steps = [json.loads(line) for path in args.reports for line in path.read_text().splitlines()]
    with charts.style():
        charts.save(draw(steps), args.out)


if __name__ == "__main__":
    main()
