"""Turns a run's samples into its figures. README.md defines them."""

import math
from collections.abc import Collection
from typing import NamedTuple

import numpy as np

from . import model
from .check import Verdict
from .record import Record, Window
from .trace import ACTOR_CALLS, TASKS, Kind, node_code, split_call_id

# Calls that were due this shortly before a fault may have waited for the recovery, which is not scheduling.
FAULT_MARGIN_S = 0.5
WORK_LOST_STEP_S = 0.05
# Bystanders are timed for this long after a fault. The calm that follows would only dilute their tail.
AFTERMATH_S = 2.0


class Aftermath(NamedTuple):
    """Useful work from the fault on: in each short step, and in each whole second."""

    work_each_step_s: np.ndarray
    work_each_second_s: np.ndarray
    # For each simulator, the longest that it went without a useful step.
    stalls_s: np.ndarray


class Tally(NamedTuple):
    """One section's part in the figures. With a fault, all but the last three are of the time before it."""

    problems: list[str]
    episodes: int
    all_stepping_s: float
    useful_work_s: float
    useful_calls: int
    unfinished_calls: int
    task_overheads_ms: np.ndarray
    actor_overheads_ms: np.ndarray
    overheads_by_kind_ms: dict[Kind, np.ndarray]
    # For each sampled call, whether it ran on its caller's node.
    tasks_local: np.ndarray
    steps_local: np.ndarray
    aftermath: Aftermath | None
    stages: list[Aftermath]
    bystander_overheads_ms: np.ndarray | None


def tally(record: Record, verdict: Verdict, samples: np.ndarray, window: Window, spared: Collection[str]) -> Tally:
    calls = count_handovers(first_attempts(samples[samples["ran"] == 0]))
    kind, simulator, episode, step = split_call_id(calls["call"])
    useful = calls[episode < np.array(verdict.right_episodes, dtype=np.uint64)[simulator]]
    calm = _between(useful, window.start_s, window.calm_until_s)

    # Chosen by when they were due, so that a slow call cannot drop out of the window.
    due_s, faulty = _due_s(calls), window.fault_s is not None
    timed = (due_s >= window.start_s) & (due_s < window.calm_until_s - (FAULT_MARGIN_S if faulty else 0))
    tasks, steps = calls[timed & np.isin(kind, TASKS)], calls[timed & (kind == Kind.STEP)]
    ran = first_attempts(samples[samples["ran"] == 1])
    return Tally(
        problems=verdict.problems,
        episodes=sum(map(len, record.episodes)),
        all_stepping_s=calls["at_s"][(kind == Kind.STEP) & (episode == 0) & (step == 0)].max(initial=0),
        useful_work_s=float(calm["nominal_ms"].sum(dtype=float)) / 1e3,
        useful_calls=len(calm),
        unfinished_calls=0 if faulty else _unfinished(record, calls),
        task_overheads_ms=tasks["overhead_ms"].copy(),
        actor_overheads_ms=calls["overhead_ms"][timed & np.isin(kind, ACTOR_CALLS)],
        overheads_by_kind_ms={each: calls["overhead_ms"][timed & (kind == each)] for each in Kind},
        tasks_local=_ran_locally(tasks, ran),
        steps_local=_ran_locally(steps, ran),
        aftermath=aftermath(useful, window, len(record.episodes)) if faulty else None,
        stages=[aftermath(useful, stage, len(record.episodes)) for stage in window.stages],
        bystander_overheads_ms=bystanders(calls, ran, window, spared)["overhead_ms"].copy() if spared else None,
    )


def figures(tallies: list[Tally], window: Window, cores: int) -> dict:
    all_of = Tally(*zip(*tallies, strict=True))
    calm_s, unfinished = window.calm_until_s - window.start_s, sum(all_of.unfinished_calls)
    busy_cores = sum(all_of.useful_work_s) / calm_s
    problems = [
        f"section {number}: {problem}" if number else problem
        for number, found in enumerate(all_of.problems)
        for problem in found
    ]
    return {
        "sections": len(tallies),
        "start_s": round(window.start_s, 2),
        "all_stepping_after_s": round(float(max(all_of.all_stepping_s)) - window.launched_s, 1),
        "utilisation": round(busy_cores / cores, 4),
        "calls_per_s": round(sum(all_of.useful_calls) / calm_s),
        "task_overhead": summary(np.concatenate(all_of.task_overheads_ms), unfinished),
        "actor_overhead": summary(np.concatenate(all_of.actor_overheads_ms), unfinished),
        "overhead_by_kind": {
            kind.name.lower(): summary(np.concatenate([each[kind] for each in all_of.overheads_by_kind_ms]), 0)
            for kind in Kind
        },
        "tasks_placed_locally": _share(np.concatenate(all_of.tasks_local)),
        "steps_called_locally": _share(np.concatenate(all_of.steps_local)),
        "fault": None if window.fault_s is None else fault_figures(all_of.aftermath, window, busy_cores),
        "stages": [
            fault_figures([section[number] for section in all_of.stages], stage, busy_cores)
            for number, stage in enumerate(window.stages)
        ],
        "bystander_overhead": None
        if tallies[0].bystander_overheads_ms is None
        else summary(np.concatenate(all_of.bystander_overheads_ms), 0),
        "episodes": sum(all_of.episodes),
        "right": not problems,
        "problems": problems,
    }


def first_attempts(samples: np.ndarray) -> np.ndarray:
    """The earliest sample of each call, in the order of their IDs. Re-runs and replays are not new work."""
    samples = samples[np.argsort(samples["at_s"])]
    return samples[np.unique(samples["call"], return_index=True)[1]]


def count_handovers(calls: np.ndarray) -> np.ndarray:
    """An episode's first step was due when the previous episode's last one returned, before its rollout had begun."""
    kind, simulator, episode, step = split_call_id(calls["call"])
    follows = (kind[1:] == Kind.STEP) & (simulator[1:] == simulator[:-1]) & (episode[1:] == episode[:-1] + 1)
    first = np.flatnonzero(follows & (step[1:] == 0)) + 1
    calls["overhead_ms"][first] += 1e3 * np.maximum(0, _due_s(calls[first]) - calls["at_s"][first - 1])
    return calls


def summary(overheads_ms: np.ndarray, unfinished: int) -> dict:
    """An unfinished call's overhead is infinite. `None` stands for that, since JSON has no infinity."""
    ordered = np.concatenate([np.sort(overheads_ms), np.full(unfinished, math.inf)])
    if not len(ordered):
        return {"calls": 0, "mean_ms": None, "p50_ms": None, "p99_ms": None, "p999_ms": None}
    shares = {"p50_ms": 0.5, "p99_ms": 0.99, "p999_ms": 0.999}
    values = {"mean_ms": ordered.mean()} | {name: ordered[int(share * len(ordered))] for name, share in shares.items()}
    return {"calls": len(ordered)} | {
        name: round(float(ms), 3) if ms < math.inf else None for name, ms in values.items()
    }


def aftermath(useful: np.ndarray, window: Window, simulators: int) -> Aftermath:
    assert window.fault_s is not None
    steps = _between(useful[split_call_id(useful["call"])[0] == Kind.STEP], window.fault_s, window.end_s)
    each_own = np.split(steps["at_s"], np.searchsorted(split_call_id(steps["call"])[1], np.arange(1, simulators)))

    def work_s(edges_s: np.ndarray) -> np.ndarray:
        return np.histogram(useful["at_s"], edges_s, weights=useful["nominal_ms"].astype(float) / 1e3)[0]

    return Aftermath(
        work_s(_step_edges_s(window)),
        work_s(np.arange(window.fault_s, window.end_s)),
        np.array([np.diff(np.sort(own_s), prepend=window.fault_s, append=window.end_s).max() for own_s in each_own]),
    )


def fault_figures(aftermaths: Collection[Aftermath], window: Window, busy_cores_before: float) -> dict:
    """Work lost is the peak of the running integral.

    Survivors have spare cores, so once all is well they exceed their share of the old rate, and the integral falls
    again. Its value at the end would say more about the length of the run than about the fault.
    """
    assert window.fault_s is not None
    each_step_s, each_second_s, stalls_s = zip(*aftermaths, strict=True)
    done_s, stalls_s = np.sum(each_step_s, axis=0).cumsum(), np.concatenate(stalls_s)
    expected_rate = busy_cores_before * window.surviving_share
    lost_s = _step_edges_s(window)[1:] - window.fault_s - (done_s / expected_rate if expected_rate else 0)
    return {
        "work_lost_s": round(max(0.0, float(lost_s.max())), 2),
        "longest_stall_s": round(float(stalls_s.max()), 2),
        "stall_percentiles_s": {share: round(float(np.percentile(stalls_s, share)), 2) for share in (50, 90, 99)},
        "share_each_second": (np.sum(each_second_s, axis=0) / expected_rate).round(2).tolist() if expected_rate else [],
        "surviving_share": round(window.surviving_share, 4),
        "rate_after_over_before": round(float(done_s[-1]) / (window.end_s - window.fault_s) / busy_cores_before, 3)
        if busy_cores_before
        else None,
    }


def bystanders(calls: np.ndarray, ran: np.ndarray, window: Window, spared: Collection[str]) -> np.ndarray:
    """The steps and tasks, just after the fault, of simulators that only ever ran and were called on spared nodes."""
    assert window.fault_s is not None
    seen = np.concatenate([calls, ran])
    kind, simulator, _, _ = split_call_id(seen["call"])
    involved = simulator[(kind == Kind.STEP) & ~np.isin(seen["node"], [node_code(node) for node in spared])]
    kind, simulator, _, _ = split_call_id(calls["call"])
    in_aftermath = (calls["at_s"] >= window.fault_s) & (_due_s(calls) < window.fault_s + AFTERMATH_S)
    return calls[in_aftermath & np.isin(kind, (Kind.STEP, *TASKS)) & ~np.isin(simulator, involved)]


def _step_edges_s(window: Window) -> np.ndarray:
    return np.linspace(window.fault_s, window.end_s, 2 + int((window.end_s - window.fault_s) / WORK_LOST_STEP_S))


def _due_s(calls: np.ndarray) -> np.ndarray:
    return calls["at_s"] - (calls["overhead_ms"].astype(float) + calls["nominal_ms"]) / 1e3


def _between(calls: np.ndarray, start_s: float, end_s: float) -> np.ndarray:
    return calls[(calls["at_s"] >= start_s) & (calls["at_s"] < end_s)]


def _unfinished(record: Record, calls: np.ndarray) -> int:
    """Calls that failed, or that were made but left no sample. Which sort they were is unknown, so both sorts pay."""
    once_an_episode = len(Kind) - len((Kind.STEP, Kind.REWARD))
    made = sum(
        2 * len(model.steps_ms(record.seed, simulator, episode)) + once_an_episode
        for simulator, episodes in enumerate(record.episodes)
        for episode in range(len(episodes))
    )
    return len(record.failures) + max(0, made - len(calls))


def _ran_locally(calls: np.ndarray, ran: np.ndarray) -> np.ndarray:
    _, called, started = np.intersect1d(calls["call"], ran["call"], assume_unique=True, return_indices=True)
    return calls["node"][called] == ran["node"][started]


def _share(truths: np.ndarray) -> float | None:
    return round(float(truths.mean()), 4) if len(truths) else None
