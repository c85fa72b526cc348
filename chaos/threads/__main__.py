"""Runs small random programs with threads and coroutines through faults, and checks them. See chaos/README.md."""

import argparse
import collections
import itertools
import os
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import numpy as np

import upwell
from chaos.threads import faults, shims
from chaos.threads.operations import Ledger
from chaos.threads.trial import KINDS, Setting, Trial, all_operations

_CPUS = 4
_OUTAGE_S = 4
"""About what a node's fault adds to a round."""


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m chaos.threads", description=__doc__)
    parser.add_argument("--seed", type=int, default=0, help="of the first program")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--width", type=int, default=6, help="programs in a round")
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS[:-1])
    parser.add_argument("--operations", nargs="+", choices=all_operations(), default=all_operations(), metavar="NAME")
    parser.add_argument("--faults", nargs="+", choices=faults.NAMES, default=["worker"])
    parser.add_argument("--strikes", type=int, default=2, help="faults in a round")
    parser.add_argument("--seconds", type=float, default=2.0, help="between them")
    parser.add_argument("--cancel", action="store_true", help="cancel some calls")
    parser.add_argument("--crash", action="store_true", help="have one call of each actor crash its worker")
    parser.add_argument("--without-shim", choices=shims.NAMES)
    return parser.parse_args()


def keep_publishing(folder: Path, is_over: threading.Event) -> None:
    """Files that programs read while they change."""
    for version in itertools.count():
        with open(folder / "versions", "a") as file:
            file.write(f"{version}\n")
        (folder / "new").write_text(str(version))
        (folder / "new").replace(folder / "version")
        with open(folder / "new", "wb") as file:
            np.save(file, np.full(500, version))
        (folder / "new").replace(folder / "weights.npy")
        if is_over.wait(0.01):
            return


def run_round(args: argparse.Namespace, seeds: range, cluster: faults.StruckCluster, setting: Setting) -> int:
    """Returns how many of its programs went wrong."""
    r, trials = Random(seeds[0]), [Trial(args.kinds[seed % len(args.kinds)], seed, setting) for seed in seeds]
    with ThreadPoolExecutor(len(trials)) as pool:
        runs = [pool.submit(it.run) for it in trials]
        try:
            for _ in range(args.strikes):
                time.sleep(args.seconds * r.uniform(0.6, 1.4))
                own_node = upwell.get_runtime_context().get_node_id() if "driver" in args.kinds else None
                cluster.strike(r.choice(args.faults), r, own_node)
            time.sleep(args.seconds / 2)
        finally:
            setting.is_over.set()
    for trial, error in zip(trials, errors := [it.exception() for it in runs], strict=True):
        print(f"WRONG {trial}: {type(error).__name__}: {str(error)[-1500:]}" if error else f"right {trial}", flush=True)
    if any(errors):
        print(*(cluster.command(*words) for words in (["list", "actors"], ["list", "tasks"], ["stack"])), flush=True)
    return sum(error is not None for error in errors)


def run_rounds(args: argparse.Namespace, folder: Path, cluster: faults.StruckCluster) -> int:
    ledger, wrong = Ledger.options(name="ledger").remote(), 0
    seconds = args.seconds + args.strikes * (args.seconds + _OUTAGE_S * (args.faults != ["worker"]))
    for first in range(args.seed, args.seed + args.rounds * args.width, args.width):
        is_over = threading.Event()
        setting = Setting(
            folder, folder / "cluster", ledger, is_over, seconds, args.operations, args.cancel, args.crash
        )
        wrong += run_round(args, range(first, first + args.width), cluster, setting)
    return wrong


def count_causes(traces: Path) -> collections.Counter[str]:
    lines = (line for file in traces.iterdir() for line in file.read_text(errors="replace").splitlines())
    return collections.Counter(line[:120] for line in lines if line.startswith(("Output snapshots", "No output")))


def main() -> bool:
    args, is_over = parse_arguments(), threading.Event()
    with tempfile.TemporaryDirectory(prefix="upwell-threads-") as name, ThreadPoolExecutor(1) as publisher:
        folder = Path(name)
        for each in "inputs", "traces":
            (folder / each).mkdir()
        paths = os.pathsep.join([str(Path(__file__).parents[2]), os.environ.get("PYTHONPATH", "")]).rstrip(os.pathsep)
        os.environ.update(FOLDER=name, UPWELL_TRACE_NOISE=f"{name}/traces", PYTHONPATH=paths)
        os.environ[shims.VARIABLE] = args.without_shim or ""
        cluster = faults.StruckCluster(folder / "cluster", _CPUS)
        try:
            publisher.submit(keep_publishing, folder / "inputs", is_over)
            with upwell.init(cluster.address, namespace="mix", log_to_driver=False):
                wrong = run_rounds(args, folder, cluster)
        finally:
            is_over.set()
            cluster.command("down")
        for cause, count in count_causes(folder / "traces").most_common():
            print(f"{count:5} {cause}")
    print(f"{wrong} of {args.rounds * args.width} programs went wrong")
    return not wrong


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
