"""Sums up the machines' samples of one run."""

import itertools
from typing import Any, NamedTuple

import numpy as np

Sample = dict[str, Any]

SHARES_OF_WORK = (0.25, 0.5, 1.0)
"""A run has no end of its own, so its phases end at these shares of the work that the least busy machine did."""
LAST_SHOWN = 3


class Phase(NamedTuple):
    name: str
    ends_s: np.ndarray
    """When each machine finished it, from the start of the run."""
    limit_s: float | None = None
    """The least time from the start in which the cores could do that work."""


class Machine:
    def __init__(self, name: str, samples: list[Sample], start_s: float):
        self.name, self.cores, self._samples = name, samples[0]["cores"], samples
        self._times_s = np.array([sample["at_s"] for sample in samples]) - start_s

    def series(self, *keys: str) -> np.ndarray:
        values = self._samples
        for key in keys:
            values = [value.get(key, 0) for value in values]
        return np.array(values, float)

    def reached_s(self, key: str, amount: float) -> float:
        values = self.series(key)
        after = int(np.argmax(values >= amount))
        around = slice(max(0, after - 1), after + 1)
        return float(np.interp(amount, values[around], self._times_s[around]))

    def gained(self, from_s: float, to_s: float, *keys: str) -> float:
        first, last = np.interp([from_s, to_s], self._times_s, self.series(*keys))
        return float(last - first)


def render(samples: dict[str, list[Sample]]) -> str:
    start_s = min(each[0]["at_s"] for each in samples.values())
    machines = [Machine(name, each, start_s) for name, each in samples.items()]
    phases = _phases(machines)
    edges_s = [0.0, *(float(np.percentile(phase.ends_s, 90)) for phase in phases)]
    shares = [_shares(machines, *span) for span in itertools.pairwise(edges_s)]
    rows = [
        ["", *(phase.name for phase in phases)],
        ["---"] * (1 + len(phases)),
        ["Limit, s", *("" if phase.limit_s is None else f"{phase.limit_s:.1f}" for phase in phases)],
        ["Half; 90%; the last, s", *(_list(np.percentile(phase.ends_s, [50, 90, 100])) for phase in phases)],
        *([label, *(f"{each[label]:.1f}" for each in shares)] for label in shares[0]),
    ]
    return "\n".join([*map(_row, rows), "", *map(_row, _last(machines, phases[-1]))])


def _phases(machines: list[Machine]) -> list[Phase]:
    own = np.median([machine.series("simulators").max() for machine in machines])
    launch = [machine.reached_s("simulators", min(own, machine.series("simulators").max())) for machine in machines]
    least_s = min(machine.series("work_s")[-1] / machine.cores for machine in machines)
    phases = [Phase("Every simulator has stepped", np.array(launch))]
    for each_s in least_s * np.array(SHARES_OF_WORK):
        ends_s = [machine.reached_s("work_s", each_s * machine.cores * (1 - 1e-9)) for machine in machines]
        phases.append(Phase(f"{each_s:.1f} s of work on each core", np.array(ends_s), each_s))
    return phases


def _shares(machines: list[Machine], from_s: float, to_s: float) -> dict[str, float]:
    def gained(*keys: str) -> float:
        return sum(machine.gained(from_s, to_s, *keys) for machine in machines)

    def cpu(*states: str) -> float:
        return sum(gained("cpu_s", state) for state in states)

    seconds = max(to_s - from_s, 1e-9)
    busy, work = cpu("user", "nice", "system", "irq", "softirq"), gained("work_s")
    roles = {role: gained("roles_s", role) for role in ("workers", "snapshots", "nodes")}
    cores = {
        "useful work": work,
        "workers, beyond that": roles["workers"] - work,
        "writing and trying snapshots": roles["snapshots"],
        "nodes": roles["nodes"],
        "other programs and the kernel's threads": busy - sum(roles.values()),
        "waiting for a disk": cpu("iowait"),
        "waiting for the hypervisor": cpu("steal"),
        "idle": cpu("idle"),
        "in the kernel, of all the above": cpu("system", "irq", "softirq"),
        "in the network's interrupts, of those": cpu("softirq"),
    }
    all_s, each = seconds * sum(machine.cores for machine in machines), seconds * len(machines)
    return {f"% of the cores: {label}": 100 * used / all_s for label, used in cores.items()} | {
        "% of the time that a disk is busy": 100 * gained("disk_busy_s") / each,
        "MB/s that a machine sends": gained("sent_bytes") / 1e6 / each,
        "MB/s that a machine writes": gained("written_bytes") / 1e6 / each,
    }


def _last(machines: list[Machine], phase: Phase) -> list[list[str]]:
    """Each over its own whole run, beside the median machine."""
    order = np.argsort(phase.ends_s)
    shown = [order[len(order) // 2], *order[-LAST_SHOWN:]]
    shares = [_shares([machines[index]], 0, phase.ends_s[index]) for index in shown]
    return [
        ["", "The median machine", *(machines[index].name for index in shown[1:])],
        ["---"] * (1 + len(shown)),
        ["Finished, s", *(f"{phase.ends_s[index]:.1f}" for index in shown)],
        ["Simulators that it stepped", *(f"{machines[index].series('simulators').max():.0f}" for index in shown)],
        *([label, *(f"{each[label]:.1f}" for each in shares)] for label in shares[0]),
    ]


def _list(values: np.ndarray) -> str:
    return "; ".join(f"{value:.1f}" for value in values)


def _row(cells: list[str]) -> str:
    return f"| {' | '.join(cells)} |"
