"""The simulator's reports, and the figures that are worked out from them."""

import json
from collections.abc import Iterable
from pathlib import Path

from .experiments import Run

Report = dict
Period = dict


class Results:
    def __init__(self, reports: dict[Run, Report]):
        self._reports = reports

    @classmethod
    def load(cls, runs: Iterable[Run], folder: Path) -> "Results":
        paths = {run: folder / f"{run.name}.json" for run in runs}
        return cls({run: json.loads(path.read_text()) for run, path in paths.items() if path.exists()})

    def curve(self, name: str) -> dict[int | str, Report]:
        """Without the points at which the run failed."""
        return {run.point: it for run, it in self._reports.items() if run.curve == name and "failure" not in it}

    def failures(self) -> dict[str, str]:
        return {run.name: report["failure"] for run, report in self._reports.items() if "failure" in report}


def count(period: Period, name: str, which: str = "total") -> float:
    """`which` is "total", "median" or "most", over the nodes."""
    return period["counts"][name][which]


def rate(period: Period, name: str, which: str = "total") -> float:
    return count(period, name, which) / period["seconds"]


def share(period: Period, name: str) -> float:
    """Of the node that has the most."""
    return count(period, name, "most") / max(count(period, name), 1)


def work_rates(disaster: Report) -> list[float]:
    """The rate of new work in each sample after the deaths, as a share of that before them."""
    return [rate(period, "useful_us") / rate(disaster["before"], "useful_us") for period in disaster["timeline"]]


def sample_ends_s(disaster: Report) -> list[float]:
    return [(index + 1) * period["seconds"] for index, period in enumerate(disaster["timeline"])]


def settled(disaster: Report) -> list[Period]:
    """The samples that begin once the deaths are known."""
    return disaster["timeline"][round(disaster["detected_s"] / disaster["timeline"][0]["seconds"]) :]


def worst_second(disaster: Report) -> float:
    """The least share of the old rate in any whole second from detection on."""
    sample_s = disaster["timeline"][0]["seconds"]
    rates, width = work_rates(disaster)[int(disaster["detected_s"] / sample_s) - 1 :], round(1 / sample_s)
    return min(sum(rates[first : first + width]) / width for first in range(len(rates) - width + 1))
