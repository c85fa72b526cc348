"""The main job, with a node killed and restarted again and again. Memory and disk should stay level."""

import os
import random
import statistics
import threading
import time
from collections.abc import Callable, Sequence

import psutil

from ..training import clusters
from ..training.check import check
from ..training.driver import Driver
from ..training.engines import Engine
from ..training.report import Progress
from . import gauges, testbed
from .gauges import MB

SIMULATORS = max(1, round(0.75 * testbed.CORES))
SAMPLE_PERIOD_S = 1.0
# The run is cut into periods, each with a kill in its middle. The end of the last is compared with the end of this one.
BASE_PERIOD = 2
# Logs grow and are cut every few seconds, so a level is the mean over this much of its period's end.
LEVEL_SHARE = 0.4
DOWN_SHARE = 0.05
ALLOWED_GROWTH = 0.1


class Watch:
    """Strikes nodes with each fault in turn, and takes samples.

    It keeps one level for each period, and no samples beyond that.
    """

    def __init__(
        self,
        cluster: clusters.UpwellCluster,
        period_s: float,
        seed: int,
        progress: Progress,
        faults: Sequence[Callable[[clusters.Node], None]] = (clusters.kill,),
    ):
        self._cluster, self._period_s, self._progress, self._faults = cluster, period_s, progress, faults
        self._random = random.Random(seed)
        # One node is never killed, since restarts would hide a leak.
        self._elder = self._random.choice(cluster.nodes()).id
        self._began_s = time.monotonic()
        self.levels: list[dict[str, float]] = []

    def pass_periods(self, periods: int) -> None:
        while len(self.levels) < periods:
            self._pass_period()

    def _pass_period(self) -> None:
        self._sleep_until(0.5)
        victim = self._random.choice([node for node in self._cluster.nodes() if node.id != self._elder])
        fault = self._faults[len(self.levels) % len(self._faults)]
        fault(victim)
        self._sleep_until(0.5 + DOWN_SHARE)
        self._cluster.revive()
        self._sleep_until(1 - LEVEL_SHARE)
        samples = [self._sample()]
        while self._left_s(1) > 0:
            time.sleep(SAMPLE_PERIOD_S)
            samples.append(self._sample())
        level = {name: round(statistics.fmean(sample[name] for sample in samples), 1) for name in samples[0]}
        self.levels.append({"minute": round((len(self.levels) + 1) * self._period_s / 60, 2), **level})
        self._progress.say(f"node {victim.id} is back from a {fault.__name__}; {self.levels[-1]}")

    def _left_s(self, share: float) -> float:
        return self._began_s + (len(self.levels) + share) * self._period_s - time.monotonic()

    def _sleep_until(self, share: float) -> None:
        time.sleep(max(0, self._left_s(share)))

    def _sample(self) -> dict[str, float]:
        nodes = self._cluster.status()
        footprints = {node["id"]: gauges.footprint(node["pid"]) for node in nodes}
        total = gauges.Footprint(*map(sum, zip(*footprints.values(), strict=True)))
        driver = gauges.private_bytes(os.getpid())
        return {
            "memory_mb": (total.node + total.workers + total.store + driver) / MB,
            "disk_mb": (gauges.folder_bytes(self._cluster.dir) + total.spilled) / MB,
            "nodes_mb": total.node / MB,
            "elder_mb": footprints[self._elder].node / MB,
            "workers_mb": total.workers / MB,
            "stores_mb": total.store / MB,
            "driver_mb": driver / MB,
            "files": sum(psutil.Process(node["pid"]).num_fds() for node in nodes),
            **{name: sum(node["counts"][name] for node in nodes) for name in ("workers", "jobs", "objects", "blobs")},
        }


def measure(
    minutes: float = 60, kill_every_s: float = 300, declared: bool = False, simulators: int = SIMULATORS, seed: int = 1
) -> dict:
    """Memory and disk over an hour of the main job, with a node killed and restarted every five minutes."""
    periods, progress = round(60 * minutes / kill_every_s), Progress()
    if periods <= BASE_PERIOD:
        raise ValueError(f"the run must have time for more than {BASE_PERIOD} kills")
    with testbed.connected() as cluster:
        driver = Driver(Engine("upwell", declared), declared, seed, simulators, progress, lasting=True)
        watch = Watch(cluster, kill_every_s, seed, progress)
        watching = threading.Thread(target=watch.pass_periods, args=[periods], daemon=True)
        watching.start()
        driver.run(60 * minutes + testbed.PATIENCE_S, fault=None, until=lambda: not watching.is_alive())
    progress.say("replaying the schedule")
    [record] = driver.records
    problems = check(record).problems
    if len(watch.levels) < periods:
        return {"levels": watch.levels, "problems": [*problems, "the run ended early"], "right": False}
    base, last = watch.levels[BASE_PERIOD - 1], watch.levels[-1]
    growth = {name: round(last[f"{name}_mb"] / base[f"{name}_mb"] - 1, 3) for name in ("memory", "disk")}
    return {
        "cores": testbed.CORES,
        "simulators": simulators,
        "episodes": sum(map(len, record.episodes)),
        "levels": watch.levels,
        "memory_growth": growth["memory"],
        "disk_growth": growth["disk"],
        "met": max(growth.values()) <= ALLOWED_GROWTH,
        "problems": problems,
        "right": not problems,
    }
