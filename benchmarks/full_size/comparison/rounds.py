"""Runs the main job and the shapes in each mode in turn, each time on a new cluster."""

import argparse
import concurrent.futures
import contextlib
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from ...shapes.shapes import SHAPES
from .. import status, vitals
from ..barrier import Barrier
from ..host import Host
from . import probes
from .modes import MODES, Mode, WholeHost
from .table import render

START_PATIENCE_S = 120
PROGRAM_PATIENCE_S = 900


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("for the step compare").add_argument
    add("--cpus", type=int, default=len(os.sched_getaffinity(0)), help="of each node (default: the host's)")
    add("--modes", nargs="+", choices=MODES, default=list(MODES), help="taken in turn (default: all)")
    add("--rounds", type=int, default=3, help="of the main job in each mode (default: 3)")
    add("--seconds", type=float, default=10, help="of the main job, or 0 for none (default: 10)")
    add("--share", type=float, default=0.75, help="simulators for each core (default: 0.75)")
    add("--shapes", nargs="*", choices=SHAPES, metavar="SHAPE", help="run these, or all, once in each mode")
    add("--shape-seconds", type=float, default=1, help="for each shape (default: 1)")


def compare(args: argparse.Namespace, host: Host, barrier: Barrier) -> Iterator[dict]:
    # It is left behind, with the node's log, if anything fails.
    folder = Path(tempfile.mkdtemp(prefix="compare-", dir=host.dir))
    part = Part(args, host, barrier, folder)
    yield {"nodes": len(host.names), "runs": part.runs}
    for seed in range(args.rounds if args.seconds else 1):
        for mode in args.modes:
            part.run_round(mode, seed)
    shutil.rmtree(folder)
    if host.index == 0:
        print(render(part.runs))


class Part:
    """One host's part. Every host makes the same calls in the same order."""

    def __init__(self, args: argparse.Namespace, host: Host, barrier: Barrier, folder: Path):
        self._args, self._barrier, self._folder = args, barrier, folder
        self._names, self._index = host.names, host.index
        self._probes = probes.Probes([host.ip(index) for index in range(len(host.names))], host.index, folder)
        self.runs: list[dict] = []

    def run_round(self, name: str, seed: int) -> None:
        args, mode = self._args, MODES[name]
        with self._cluster(mode) as host:
            if args.seconds:
                flags = [f"--seconds={args.seconds}", f"--share={args.share}", f"--seed={seed}"]
                job = self._drive(host, mode, "training", flags)
                during = self._probes.between(job["start_s"], job["start_s"] + args.seconds)
                machines = probes.summary(self._barrier.gather(during))
                self.runs.append({"mode": name, "training": job, "machines": machines})
            if args.shapes is not None and seed == 0:
                shapes = self._drive(host, mode, "shapes", [f"--seconds={args.shape_seconds}", *args.shapes])
                self.runs.append({"mode": name, "shapes": shapes})

    @contextlib.contextmanager
    def _cluster(self, mode: Mode):
        folder, flags = self._folder / "cluster", (f"--durability={mode.durability}",)
        host = WholeHost(mode.engine, self._names, self._index, folder, 1, cpus_each=self._args.cpus, founding=flags)
        try:
            host.up()
            self._barrier.gather()
            if self._index == 0:
                self._await(host)
            yield host
        finally:
            host.signal_all(signal.SIGKILL)
        self._barrier.gather()
        shutil.rmtree(folder)

    def _await(self, host: Host) -> None:
        """In a process of its own, since Ray's client cannot go from one cluster to the next."""
        with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
            if not pool.submit(status.await_whole, host, START_PATIENCE_S).result():
                raise TimeoutError("the cluster never became whole")

    def _drive(self, host: Host, mode: Mode, program: str, flags: list[str]) -> dict:
        """Runs a benchmark on the first host, and returns its report on all."""
        report = None
        if self._index == 0:
            common = [f"--engine={mode.engine}", f"--address={host.address}", "--json", *mode.flags]
            output = subprocess.check_output(
                [sys.executable, "-m", f"benchmarks.{program}", *common, *flags],
                timeout=PROGRAM_PATIENCE_S,
            )
            report = vitals.summary(output)
        return self._barrier.gather(report)[0]
