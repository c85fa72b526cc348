"""The steps of the run. Every host takes the same steps in the same order, and the first starts the drivers."""

import os
import signal
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from ..climb import experiments
from ..climb.host import Host
from ..fleet.run import WARM_UP_S
from ..machines.barrier import Barrier
from ..training.collector import LAST_FETCH_TIMEOUT_S
from ..training.section import PATIENCE_S
from . import faults, network, timeline, vitals
from .faults import Timetable, Victims

LAUNCH_S = 8
"""For a driver to reach every node."""
LOOK_AHEAD_S = 3
"""Checkpoints are counted this long before the first fault."""
OVERTIME_S = PATIENCE_S + 2 * LAST_FETCH_TIMEOUT_S + 60
"""A driver is stopped this long after its timetable has ended. Its own waits leave it a minute to check its answers."""

Report = Callable[[], dict | None]
"""Waits for a driver to end."""


@dataclass(frozen=True)
class Settings:
    out: Path
    seed: int
    timetable: Timetable
    simulators_each: float
    depth: int
    warm_up_s: float
    rate_s: int
    logged_rate: float
    patience_s: float


class Script:
    def __init__(self, host: Host, settings: Settings):
        self._host, self._settings, self._is_first = host, settings, host.index == 0
        self._addresses = [host.ip(index) for index in range(len(host.names))]
        self._barrier = Barrier(self._addresses, host.index, Path(os.environ["UPWELL_KEY_FILE"]).read_bytes())
        self._victims = Victims({}, [], [])
        self._runs = 0
        host.dir.mkdir(parents=True, exist_ok=True)

    @property
    def steps(self) -> dict[str, Callable[[], dict]]:
        logged = f"--per-node={self._settings.logged_rate}"
        lasting = logged, "--producers=1", f"--leg-s={WARM_UP_S + self._settings.rate_s}"
        return {
            "network": self._network,
            "up": self._up,
            "calm": self._calm,
            "declared": lambda: self._main_job("--declared"),
            "ordinary": self._main_job,
            "rate": lambda: self._rate("--declared", "--producers=1"),
            "skewed-rate": lambda: self._rate("--declared", "--producers=1", "--skewed"),
            "logged-rate": lambda: self._rate(logged),
            "skewed-logged-rate": lambda: self._rate(logged, "--skewed"),
            "lasting-rate": lambda: self._rate(*lasting),
            "skewed-lasting-rate": lambda: self._rate(*lasting, "--skewed"),
            "down": self._down,
        }

    def take(self, step: str) -> None:
        """Its report is on disk before the next step begins."""
        began_s, verdicts = time.time(), vitals.verdicts(self._host)
        with vitals.recorded(self._host, self._settings.out / f"vitals-{self._host.index}.jsonl", step):
            report = self.steps[step]()
        declared_dead = self._barrier.gather(vitals.verdicts(self._host) - verdicts)
        report |= {
            "took_s": round(time.time() - began_s),
            "false_deaths": sum(n for index, n in enumerate(declared_dead) if index not in self._victims.are_cut_off),
        }
        if self._is_first:
            size = {"machines": len(self._addresses), "nodes": self._host.nodes}
            vitals.append(self._settings.out / "steps.jsonl", {"step": step, **size, **report})

    def _note(self, event: str, facts: dict) -> None:
        if self._is_first:
            vitals.append(self._settings.out / "progress.jsonl", {"event": event, **facts})

    def _network(self) -> dict:
        each = network.capacity_mbit(self._addresses, self._host.index, self._barrier)
        return {"mbit": {"least": min(each), "median": statistics.median(each), "all": sum(each)}}

    def _up(self) -> dict:
        """Starts the cluster, or brings back the victims of the last run."""
        faults.revive(self._host, self._victims)
        self._victims = Victims({}, [], [])
        is_whole = self._is_first and experiments.await_whole(self._host, self._settings.patience_s)
        self._barrier.gather()
        return {"whole": is_whole, "nodes_exited": sum(self._barrier.gather(self._host.nodes_down()))}

    def _down(self) -> dict:
        self._host.signal_all(signal.SIGKILL)
        return {}

    def _calm(self) -> dict:
        settings = self._settings
        training = self._launch("training", settings.rate_s, "--json", f"--share={settings.simulators_each}")
        began_s = time.time()
        report = {"training": training(began_s + settings.warm_up_s)()}
        self._barrier.gather()
        return report | {"timeline": self._timeline([began_s])}

    def _main_job(self, *flags: str) -> dict:
        """Each node first makes a deep chain, which a survivor reads once its node has died."""
        settings, timetable, self._runs = self._settings, self._settings.timetable, self._runs + 1
        chains = self._launch(
            "fleet",
            (timetable.machines_die + 2 * timetable.cut) // 3,
            *("--per-node=0", "--expect-fault", f"--fault-at={timetable.nodes_die}"),
            *(f"--depth={settings.depth}", "--hoard=2"),
        )
        stages = timetable.nodes_die, timetable.machines_die, timetable.cut, timetable.heal
        training = self._launch(
            "training",
            timetable.end,
            *("--json", f"--share={settings.simulators_each}", *flags, "--faults-at", *map(str, stages)),
        )
        leaders = dict(self._barrier.gather(self._is_first and experiments.leaders(self._host))[0])
        self._victims = Victims.draw(len(self._addresses), self._host.nodes_each, settings.seed + self._runs, leaders)
        start_s = self._barrier.gather(time.time())[0] + settings.warm_up_s
        self._note("timetable", {"start_s": start_s, **vars(timetable), **vars(self._victims)})
        chains_report, training_report = chains(start_s), training(start_s)
        with ThreadPoolExecutor() as pool:
            looking = pool.submit(vitals.checkpoint_ages_s, self._host, start_s + timetable.nodes_die - LOOK_AHEAD_S)
            testimony = faults.suffer(self._host, self._victims, timetable, start_s)
        checkpoints = vitals.sum_up_ages([age for ages in self._barrier.gather(looking.result()) for age in ages])
        self._note("checkpoints", checkpoints)
        report = {"fleet": chains_report(), "training": training_report(), "checkpoints": checkpoints}
        witnesses = [each for each in self._barrier.gather(testimony) if each]
        report["timeline"] = self._timeline([start_s + seconds for seconds in (0, *stages, timetable.end)])
        return report | {"victims": vars(self._victims), "witnesses": witnesses}

    def _rate(self, *flags: str) -> dict:
        seconds, before = self._settings.rate_s, experiments.node_counts(self._host)
        fleet = self._launch("fleet", seconds, *flags)(time.time() + 2 * LAUNCH_S)()
        self._barrier.gather()
        done = self._done_since(before)
        made = fleet and fleet["offered_per_s"] * (seconds + WARM_UP_S)
        return {
            "fleet": fleet,
            "share_logged": fleet and round(min(1, done["tasks_started"]["all"] / made), 4),
            "done": done,
        }

    def _done_since(self, before: dict[str, dict[str, int]]) -> dict[str, dict[str, float]]:
        """By all nodes, by the median one and by the busiest."""
        now = experiments.node_counts(self._host)
        own = [{name: n - before[node][name] for name, n in now[node].items()} for node in now.keys() & before.keys()]
        nodes = [node for each_host in self._barrier.gather(own) for node in each_host]
        columns = {name: [node[name] for node in nodes] for name in nodes[0]}
        return {
            name: {"all": sum(it), "median": statistics.median(it), "most": max(it)} for name, it in columns.items()
        }

    def _timeline(self, stages_s: list[float]) -> list[dict]:
        own = timeline.read(self._host.dir.glob("node-*.log"), stages_s[0])
        entries = self._barrier.gather(own, only_for_first=True)
        return timeline.sum_up((entry for each_host in entries for entry in each_host), stages_s)

    def _launch(self, program: str, seconds: int, *flags: str) -> Callable[[float], Report]:
        """Starts a driver if this is the first host, and waits until it is ready. What it returns sets its start."""
        if not self._is_first:
            return lambda _start_s: lambda: None
        common = f"--engine={self._host.engine}", f"--address={self._host.address}", "--start-at=-"
        command = [sys.executable, "-m", f"benchmarks.{program}", *common, f"--seconds={seconds}", *flags]
        with open(self._settings.out / f"{program}.log", "ab") as log:
            process = subprocess.Popen(command, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log)
        began_s, is_ready = time.time(), b"ready\n" in process.stdout
        self._note(f"{program} launched", {"is_ready": is_ready, "took_s": round(time.time() - began_s)})

        def start(start_s: float) -> Report:
            if is_ready:
                process.stdin.write(f"{start_s}\n".encode())
            return lambda: report(start_s)

        def report(start_s: float) -> dict | None:
            left_s = max(1, start_s + seconds + OVERTIME_S - time.time())
            try:
                summary = experiments.summary(process.communicate(timeout=left_s)[0])
            except subprocess.TimeoutExpired:
                self._note(f"{program} did not end", vitals.what_waits(self._host))
                process.kill()
                return None
            self._note(program, summary or {"exit_status": process.returncode, **vitals.what_waits(self._host)})
            return summary

        return start
