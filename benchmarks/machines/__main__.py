"""Runs the main job and the shapes on separate machines. Start it on every host at once: see README.md."""

import argparse
import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

from ..climb.host import Host
from ..shapes.shapes import SHAPES
from . import probes
from .barrier import Barrier
from .modes import MODES, Mode, WholeHost
from .table import render

START_PATIENCE_S = 120
PROGRAM_PATIENCE_S = 900


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.machines", description=__doc__)
    add = parser.add_argument
    add("--hosts", required=True, metavar="A,B,...", help="names or addresses; the first runs the drivers")
    add("--me", default=socket.gethostname(), help="this host, as --hosts names it (default: its host name)")
    add("--dir", type=Path, default=Path("/var/tmp"), help="on the disk for the nodes' data (default: %(default)s)")
    add("--cpus", type=int, default=len(os.sched_getaffinity(0)), help="of each node (default: the host's)")
    add("--modes", nargs="+", choices=MODES, default=list(MODES), help="taken in turn (default: all)")
    add("--rounds", type=int, default=3, help="of the main job in each mode (default: 3)")
    add("--seconds", type=float, default=10, help="of the main job, or 0 for none (default: 10)")
    add("--share", type=float, default=0.75, help="simulators for each core (default: 0.75)")
    add("--shapes", nargs="*", choices=SHAPES, metavar="SHAPE", help="run these, or all, once in each mode")
    add("--shape-seconds", type=float, default=1, help="for each shape (default: 1)")
    add("--out", type=Path, metavar="FILE", help="the first host appends a line of JSON here for each run")
    return parser.parse_args()


class Part:
    """One host's part. Every host makes the same calls in the same order."""

    def __init__(self, args: argparse.Namespace, folder: Path):
        self._args, self._folder = args, folder
        self._names = args.hosts.split(",")
        self._index = self._names.index(args.me)
        addresses = [socket.gethostbyname(name) for name in self._names]
        self._barrier = Barrier(addresses, self._index, Path(os.environ["UPWELL_KEY_FILE"]).read_bytes())
        self._probes = probes.Probes(addresses, self._index, folder)
        self.runs: list[dict] = []

    def run_round(self, name: str, seed: int) -> None:
        args, mode = self._args, MODES[name]
        with self._cluster(mode) as host:
            if args.seconds:
                flags = [f"--seconds={args.seconds}", f"--share={args.share}", f"--seed={seed}"]
                job = self._drive(host, mode, "training", flags)
                during = self._probes.between(job["start_s"], job["start_s"] + args.seconds)
                self._note({"mode": name, "training": job, "machines": probes.summary(self._barrier.gather(during))})
            if args.shapes is not None and seed == 0:
                shapes = self._drive(host, mode, "shapes", [f"--seconds={args.shape_seconds}", *args.shapes])
                self._note({"mode": name, "shapes": shapes})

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
        (hosts := self._folder / "hosts").write_text("\n".join(self._names))
        place = [f"--hosts={hosts}", f"--me={self._args.me}", "--nodes-each=1", f"--engine={host.engine}"]
        command = [sys.executable, "-m", "benchmarks.climb", *place, "await", f"--seconds={START_PATIENCE_S}"]
        subprocess.run(command, check=True, stdout=sys.stderr)

    def _drive(self, host: Host, mode: Mode, program: str, flags: list[str]) -> dict:
        """Runs a benchmark on the first host, and returns its report on all."""
        report = None
        if self._index == 0:
            common = [f"--engine={mode.engine}", f"--address={host.address}", "--json", *mode.flags]
            output = subprocess.check_output(
                [sys.executable, "-m", f"benchmarks.{program}", *common, *flags],
                timeout=PROGRAM_PATIENCE_S,
            )
            report = json.loads([line for line in output.splitlines() if line.startswith(b"{")][-1])
        return self._barrier.gather(report)[0]

    def _note(self, run: dict) -> None:
        self.runs.append(run)
        if self._index == 0 and self._args.out:
            with open(self._args.out, "a") as out:
                print(json.dumps(run), file=out)


def main() -> None:
    args = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the node is ended then too
    key_file = os.environ["UPWELL_KEY_FILE"]
    os.environ.update(RAY_AUTH_MODE="token", RAY_AUTH_TOKEN_PATH=key_file, RAY_USAGE_STATS_ENABLED="0")
    # It is left behind, with the node's log, if anything fails.
    folder = Path(tempfile.mkdtemp(prefix="upwell-machines-", dir=args.dir))
    part = Part(args, folder)
    for seed in range(args.rounds if args.seconds else 1):
        for mode in args.modes:
            part.run_round(mode, seed)
    shutil.rmtree(folder)
    if args.me == args.hosts.split(",")[0]:
        print(render(part.runs))


if __name__ == "__main__":
    main()
