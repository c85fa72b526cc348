"""The steps of the run. Every host takes the same steps in the same order, and the first starts the drivers."""

import argparse
import math
import os
import signal
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..fleet.run import WARM_UP_S
from ..training.collector import LAST_FETCH_TIMEOUT_S
from ..training.section import PATIENCE_S
from . import faults, network, samples, status, timeline, vitals
from .barrier import Barrier
from .comparison import rounds
from .faults import Timetable, Victims
from .host import Host

LAUNCH_S = 8
"""For a driver to reach every node."""
LOOK_AHEAD_S = 3
"""Checkpoints are counted this long before the first fault."""
OVERTIME_S = PATIENCE_S + 2 * LAST_FETCH_TIMEOUT_S + 60
"""A driver is stopped this long after its timetable has ended. Its own waits leave it a minute to check its answers."""

Report = Callable[[], dict | None]
"""Waits for a driver to end."""
Step = Iterator[dict]
"""Gives the parts of its report as they become known, so that a failure loses only the later ones."""


class Script:
    def __init__(self, host: Host, settings: argparse.Namespace):
        self._host, self._settings, self._is_first = host, settings, host.index == 0
        self._addresses = [host.ip(index) for index in range(len(host.names))]
        network.heal()
        self._barrier = Barrier(self._addresses, host.index, Path(os.environ["UPWELL_KEY_FILE"]).read_bytes())
        self._victims = Victims({}, [], [])
        self._runs = 0
        self._drivers: list[subprocess.Popen] = []
        host.dir.mkdir(parents=True, exist_ok=True)

    @property
    def steps(self) -> dict[str, Callable[[], Step]]:
        logged = f"--per-node={self._settings.logged_rate}"
        lasting = logged, "--producers=1", f"--leg-s={WARM_UP_S + self._settings.rate_s}"
        return {
            "network": self._network,
            "up": self._up,
            "calm": lambda: self._with_samples_checked(self._calm()),
            "declared": lambda: self._with_samples_checked(self._main_job("--declared")),
            "ordinary": lambda: self._with_samples_checked(self._main_job()),
            "rate": lambda: self._rate("--declared", "--producers=1"),
            "skewed-rate": lambda: self._rate("--declared", "--producers=1", "--skewed"),
            "logged-rate": lambda: self._rate(logged),
            "skewed-logged-rate": lambda: self._rate(logged, "--skewed"),
            "lasting-rate": lambda: self._rate(*lasting),
            "skewed-lasting-rate": lambda: self._rate(*lasting, "--skewed"),
            "down": self._down,
            "compare": lambda: rounds.compare(self._settings, self._host, self._barrier),
        }

    def take(self, step: str) -> bool:
        """Its report is on disk before the next step begins. Returns whether no host had an error in it."""
        began_s, verdicts = time.time(), vitals.verdicts(self._host)
        report: dict = {}
        recording = vitals.recorded(self._host, self._settings.out / f"vitals-{self._host.index}.jsonl", step)
        with self._barrier.step() as errors, recording:
            for part in self.steps[step]():
                report |= part
            is_cut_off = self._host.index in self._victims.are_cut_off
            false_deaths = 0 if is_cut_off else vitals.verdicts(self._host) - verdicts
            report["false_deaths"] = sum(self._barrier.gather(false_deaths))
        while self._drivers:
            self._drivers.pop().kill()
        if self._is_first:
            size = {"machines": len(self._addresses), "nodes": self._host.nodes}
            ending = {"took_s": round(time.time() - began_s), "errors": errors}
            vitals.append(self._settings.out / "steps.jsonl", {"step": step, **size, **report, **ending})
        return not errors

    def _note(self, event: str, facts: dict) -> None:
        if self._is_first:
            vitals.append(self._settings.out / "progress.jsonl", {"event": event, **facts})

    def _network(self) -> Step:
        each = network.capacity_mbit(self._addresses, self._host.index, self._barrier)
        yield {"mbit": {"least": min(each), "median": statistics.median(each), "all": sum(each)}}

    def _up(self) -> Step:
        """Starts the cluster, or brings back the victims of the last run."""
        faults.revive(self._host, self._victims)
        self._victims = Victims({}, [], [])
        is_whole = self._is_first and status.await_whole(self._host, self._settings.patience_s)
        self._barrier.gather()
        yield {"whole": is_whole, "nodes_exited": sum(self._barrier.gather(self._host.nodes_down()))}

    def _down(self) -> Step:
        self._host.signal_all(signal.SIGKILL)
        yield {}

    def _with_samples_checked(self, step: Step) -> Step:
        with samples.checked(math.ceil(self._settings.simulators_each * self._host.nodes)) as check:
            yield from step
        damage = [{"host": self._host.index, "file": str(path), **it} for path, it in check.damage.items()]
        records, found = zip(*self._barrier.gather([check.records, damage]), strict=True)
        yield {"samples": {"checked": sum(records), "damage": [it for each_host in found for it in each_host]}}

    def _calm(self) -> Step:
        settings = self._settings
        training = self._launch("training", settings.rate_s, "--json", f"--share={settings.simulators_each}")
        began_s = time.time()
        yield {"training": training(began_s + settings.warm_up_s)()}
        self._barrier.gather()
        yield {"timeline": self._timeline([began_s])}

    def _main_job(self, *flags: str) -> Step:
        """Each node first makes a deep chain, which a survivor reads once its node has died."""
        settings, timetable, self._runs = self._settings, Timetable().scaled(self._settings.pace), self._runs + 1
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
        leaders = dict(self._barrier.gather(self._is_first and status.leaders(self._host))[0])
        self._victims = Victims.draw(len(self._addresses), self._host.nodes_each, settings.seed + self._runs, leaders)
        start_s = self._barrier.gather(time.time())[0] + settings.warm_up_s
        self._note("timetable", {"start_s": start_s, **vars(timetable), **vars(self._victims)})
        yield {"victims": vars(self._victims)}
        chains_report, training_report = chains(start_s), training(start_s)
        with ThreadPoolExecutor() as pool:
            looking = pool.submit(vitals.checkpoint_ages_s, self._host, start_s + timetable.nodes_die - LOOK_AHEAD_S)
            testimony = faults.suffer(self._host, self._victims, timetable, start_s)
        yield {"fleet": chains_report()}
        yield {"training": training_report()}
        yield {"witnesses": [each for each in self._barrier.gather(testimony) if each]}
        yield {"timeline": self._timeline([start_s + seconds for seconds in (0, *stages, timetable.end)])}
        ages = [age for each_host in self._barrier.gather(looking.result()) for age in each_host]
        yield {"checkpoints": vitals.sum_up_ages(ages)}

    def _rate(self, *flags: str) -> Step:
        seconds, before = self._settings.rate_s, status.node_counts(self._host)
        fleet = self._launch("fleet", seconds, *flags)(time.time() + 2 * LAUNCH_S)()
        yield {"fleet": fleet}
        self._barrier.gather()
        done = self._done_since(before)
        made = fleet and fleet["offered_per_s"] * (seconds + WARM_UP_S)
        yield {"share_logged": fleet and round(min(1, done["tasks_started"]["all"] / made), 4), "done": done}

    def _done_since(self, before: dict[str, dict[str, int]]) -> dict[str, dict[str, float]]:
        """By all nodes, by the median one and by the busiest."""
        now = status.node_counts(self._host)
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
        self._drivers.append(process)
        began_s, is_ready = time.time(), b"ready\n" in process.stdout
        self._note(f"{program} launched", {"is_ready": is_ready, "took_s": round(time.time() - began_s)})

        def start(start_s: float) -> Report:
            if is_ready:
                process.stdin.write(f"{start_s}\n".encode())
            return lambda: report(start_s)

        def report(start_s: float) -> dict | None:
            left_s = max(1, start_s + seconds + OVERTIME_S - time.time())
            try:
                summary = vitals.summary(process.communicate(timeout=left_s)[0])
            except subprocess.TimeoutExpired:
                self._note(f"{program} did not end", vitals.what_waits(self._host))
                process.kill()
                return None
            self._note(program, summary or {"exit_status": process.returncode, **vitals.what_waits(self._host)})
            return summary

        return start
