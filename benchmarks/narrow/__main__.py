"""Runs the main job, or twice what can be carried, on machines with capped links. It needs root: see README.md."""

import argparse
import json
import os
import sys
import tempfile
from pathlib import Path

from chaos.testbed import sandbox
from chaos.testbed.network import Network

from . import experiments
from .rig import Link, Rig

WARM_UP_S = 15


def parse_arguments() -> argparse.Namespace:
    common = argparse.ArgumentParser(add_help=False)
    add = common.add_argument
    add("--machines", type=int, default=4, help="default: 4")
    add("--nodes-each", type=int, default=1, help="each has one core (default: 1)")
    add("--mbit", type=int, default=100, help="each machine's link, each way; 0 for no cap (default: 100)")
    add("--queue-ms", type=int, default=50, help="how long a full link's packets wait, at each end (default: 50)")
    parser = argparse.ArgumentParser(prog="python -m benchmarks.narrow", description=__doc__)
    verb = parser.add_subparsers(dest="verb", required=True).add_parser

    add = verb("training", parents=[common], help="the main job").add_argument
    add("--simulators-each", type=int, default=20, help="on each node (default: 20)")
    add("--ordinary", action="store_true", help="declare nothing deterministic")
    add("--kill", action="store_true", help="a machine dies half way")
    add("--seconds", type=float, default=30, help="default: 30")

    add = verb("overload", parents=[common], help="twice what the cores or the network can carry").add_argument
    add("limit", choices=["cores", "network"])
    add("--producers", choices=["driver", "tasks", "declared-tasks"], default="driver")
    add("--seconds", type=float, default=60, help="default: 60")
    return parser.parse_args()


def main() -> bool:
    args = parse_arguments()
    sandbox.enter("benchmarks.narrow")
    network = Network()
    for number in range(args.machines):
        network.add_host(f"machine{number + 1}")
    with (
        tempfile.TemporaryDirectory(prefix="upwell-narrow-", dir="/var/tmp", ignore_cleanup_errors=True) as folder,
        Rig(network, args.nodes_each, Path(folder), sorted(os.sched_getaffinity(0))) as rig,
    ):
        rig.start(Link(args.mbit, args.queue_ms) if args.mbit else None)
        if args.verb == "training":
            result = experiments.train(rig, args.simulators_each, not args.ordinary, WARM_UP_S, args.seconds, args.kill)
        else:
            result = experiments.overload(rig, args.limit, args.producers, args.seconds)
    print(json.dumps(result))
    return result["right"]


if __name__ == "__main__":
    sys.exit(not main())
