"""Draws the rate of new work through each fault in a folder of summaries: `python -m benchmarks.fleet.plot FOLDER`.

Each run is NAME-fleet.json, from this package, and NAME-train.json, from the main job that ran beside it.
"""

import json
import sys
from pathlib import Path
from statistics import mean

import matplotlib
from matplotlib.figure import Figure

PROMISED_PERCENT = 80


def draw(folder: Path) -> Figure:
    figure = Figure(figsize=(9, 3.4), layout="constrained")
    figure.suptitle("New work when machines lose power at time 0 (measured)", fontweight="bold")
    tasks, training = figure.subplots(1, 2, sharex=True, sharey=True)
    for path in sorted(folder.glob("*-fleet.json")):
        name, fleet = path.name.removesuffix("-fleet.json"), json.loads(path.read_text())
        counts, half = fleet["each_second"], fleet["seconds"] // 2
        shares = json.loads((folder / f"{name}-train.json").read_text())["fault"]["share_each_second"]
        percents = [100 * count / mean(counts[: half - 1]) for count in counts[half:]]
        tasks.plot(range(1, len(percents) + 1), percents, label=name)
        training.plot(range(1, len(shares) + 1), [100 * share for share in shares])
    for axes, title in [(tasks, "Tasks on a timetable"), (training, "The main job")]:
        axes.axhline(PROMISED_PERCENT, color="grey", linestyle=":")
        axes.set(title=title, xlabel="seconds", ylim=(0, None))
    tasks.set_ylabel("% of the survivors' old rate")
    tasks.legend(frameon=False)
    return figure


if __name__ == "__main__":
    with matplotlib.rc_context({"font.size": 9, "svg.fonttype": "none", "svg.hashsalt": "upwell"}):
        draw(Path(sys.argv[1])).savefig(Path(sys.argv[1], "new-work.svg"), metadata={"Date": None})
