"""Turns a run's samples into its figures. README.md defines them."""

import math
from collections.abc import Collection

import numpy as np

from . import model
from .check import Verdict
from .driver import Outcome, Window
from .trace import ACTOR_CALLS, TASKS, Kind, node_code, split_call_id

# Calls that were due this shortly before a fault may have waited for the recovery, which is not scheduling.
FAULT_MARGIN_S = 0.5
WORK_LOST_STEP_S = 0.05
# Bystanders are timed for this long after a fault. The calm that follows would only dilute their tail.
AFTERMATH_S = 2.0


def figures(outcome: Outcome, verdict: Verdict, cores: int, spared: Collection[str] = ()) -> dict:
    """With a fault, all figures but the fault's own are of the time before it."""
    record, samples, window = outcome
    calls = count_handovers(first_attempts(samples[samples["ran"] == 0]))
    kind, simulator, episode, _ = split_call_id(calls["call"])
    useful = calls[episode < np.array(verdict.right_episodes, dtype=np.uint64)[simulator]]

    calm_until_s = window.end_s if window.fault_s is None else window.fault_s
    calm_s = calm_until_s - window.start_s
    calm = _between(useful, window.start_s, calm_until_s)
    busy_cores = _work_s(calm) / calm_s

    # Chosen by when they were due, so that a slow call cannot drop out of the window.
    due_s = _due_s(calls)
    timed = (due_s >= window.start_s) & (due_s < calm_until_s - (0 if window.fault_s is None else FAULT_MARGIN_S))
    unfinished = _unfinished(outcome, calls) if window.fault_s is None else 0
    ran = first_attempts(samples[samples["ran"] == 1])
    return {
        "utilisation": round(busy_cores / cores, 4),
        "calls_per_s": round(len(calm) / calm_s),
        "task_overhead": summary(calls["overhead_ms"][timed & np.isin(kind, TASKS)], unfinished),
        "actor_overhead": summary(calls["overhead_ms"][timed & np.isin(kind, ACTOR_CALLS)], unfinished),
        "tasks_placed_locally": _local_share(calls[timed & np.isin(kind, TASKS)], ran),
        "steps_called_locally": _local_share(calls[timed & (kind == Kind.STEP)], ran),
        "fault": None if window.fault_s is None else fault_figures(useful, window, busy_cores),
        "bystander_overhead": summary(bystanders(calls, ran, window, spared)["overhead_ms"], 0) if spared else None,
        "episodes": sum(map(len, record.episodes)),
        "updates": len(record.updates),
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


def fault_figures(useful: np.ndarray, window: Window, busy_cores_before: float) -> dict:
    """Work lost is the peak of the running integral.

    Survivors have spare cores, so once all is well they exceed their share of the old rate, and the integral falls
    again. Its value at the end would say more about the length of the run than about the fault.
    """
    assert window.fault_s is not None
    edges_s = np.linspace(window.fault_s, window.end_s, 2 + int((window.end_s - window.fault_s) / WORK_LOST_STEP_S))
    done_s = np.histogram(useful["at_s"], edges_s, weights=useful["nominal_ms"].astype(float) / 1e3)[0].cumsum()
    expected_rate = busy_cores_before * window.surviving_share
    lost_s = edges_s[1:] - window.fault_s - (done_s / expected_rate if expected_rate else 0)
    return {
        "work_lost_s": round(max(0.0, float(lost_s.max())), 2),
        "longest_stall_s": round(_longest_stall_s(useful, window.fault_s, window.end_s), 2),
        "share_each_second": _share_each_second(useful, window, expected_rate),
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


def _share_each_second(useful: np.ndarray, window: Window, expected_rate: float) -> list[float]:
    """The useful rate in each whole second from the fault, over what the surviving CPUs had been doing."""
    edges_s = np.arange(window.fault_s, window.end_s)
    done_s = np.histogram(useful["at_s"], edges_s, weights=useful["nominal_ms"].astype(float) / 1e3)[0]
    return (done_s / expected_rate).round(2).tolist() if expected_rate else []


def _due_s(calls: np.ndarray) -> np.ndarray:
    return calls["at_s"] - (calls["overhead_ms"].astype(float) + calls["nominal_ms"]) / 1e3


def _between(calls: np.ndarray, start_s: float, end_s: float) -> np.ndarray:
    return calls[(calls["at_s"] >= start_s) & (calls["at_s"] < end_s)]


def _work_s(calls: np.ndarray) -> float:
    return float(calls["nominal_ms"].sum(dtype=float)) / 1e3


def _longest_stall_s(useful: np.ndarray, start_s: float, end_s: float) -> float:
    """The longest that any simulator went without a useful step."""
    steps = useful[split_call_id(useful["call"])[0] == Kind.STEP]
    simulators = np.split(steps, np.flatnonzero(np.diff(split_call_id(steps["call"])[1])) + 1)
    times_s = (np.sort(_between(own, start_s, end_s)["at_s"]) for own in simulators)
    return max(float(np.diff(own_s, prepend=start_s, append=end_s).max()) for own_s in times_s)


def _unfinished(outcome: Outcome, calls: np.ndarray) -> int:
    """Calls that failed, or that were made but left no sample. Which sort they were is unknown, so both sorts pay."""
    record = outcome.record
    once_an_episode = len(Kind) - len((Kind.STEP, Kind.REWARD))
    made = sum(
        2 * len(model.steps_ms(record.seed, simulator, episode)) + once_an_episode
        for simulator, episodes in enumerate(record.episodes)
        for episode in range(len(episodes))
    )
    return len(record.failures) + max(0, made - len(calls))


def _local_share(calls: np.ndarray, ran: np.ndarray) -> float | None:
    _, called, started = np.intersect1d(calls["call"], ran["call"], assume_unique=True, return_indices=True)
    return round(float(np.mean(calls["node"][called] == ran["node"][started])), 4) if len(called) else None
