"""Starts clusters of several sizes on this machine, and prints as JSON what one node costs in each."""

import argparse
import json
import time

import upwell

from . import phases
from .cluster import started

#: What the largest clusters have. Sizes compare only if they keep as many.
COPIES = 4
#: The share of the nodes that die together: 50 of 2,000.
DYING = 1 / 40


def measure(size: int, args: argparse.Namespace) -> dict:
    with started(size, COPIES, args.durability) as (crowd, seconds):
        figures = {"start_s": round(seconds, 2)}
        founder, *_, last = nodes = crowd.nodes()
        ids = [node["id"] for node in nodes]
        time.sleep(args.settle)
        figures["idle"] = phases.idle(crowd, args.seconds)
        with upwell.init(crowd.address_of(last)):
            figures["loaded"] = phases.loaded(crowd, ids, args.seconds, args.rate)
            figures["hot"] = phases.hot(crowd, ids, source=last["id"], registry=founder["id"])
        figures["deaths"] = phases.deaths(crowd, max(1, int(size * DYING)))
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.crowd", description=__doc__)
    parser.add_argument("--nodes", type=int, nargs="+", default=[20, 200], help="the sizes (default: 20 200)")
    parser.add_argument("--seconds", type=float, default=10, help="how long to idle, and to work (default: 10)")
    parser.add_argument("--settle", type=float, default=15, help="seconds to wait after the start (default: 15)")
    parser.add_argument("--rate", type=float, default=15, help="tasks a second on each node (default: 15)")
    parser.add_argument("--durability", choices=["disk", "memory"], default="disk")
    args = parser.parse_args()
    print(json.dumps({size: measure(size, args) for size in args.nodes}))


if __name__ == "__main__":
    main()
