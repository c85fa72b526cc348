"""Has tasks on every node of a running cluster create 0.5 ms tasks on a timetable, and prints one line of JSON.

With --expect-fault, each node also holds large results that have only lineage. Kill machines half way, by any means:
survivors then read what the dead ones held. Every machine needs this package at the same path.
"""

import argparse
import json
import random
import sys
import time

from ..training.engines import Engine
from ..training.start import start_time
from .run import Plan, Run


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.fleet", description=__doc__)
    add = parser.add_argument
    add("--address", required=True)
    add("--engine", choices=["upwell", "ray"], default="upwell")
    add(
        "--deterministic",
        "--declared",
        dest="declared",
        action="store_true",
        help="pass deterministic=True to the producers and their tasks",
    )
    add("--skewed", action="store_true", help="half of all tasks arise on a tenth of the nodes")
    add(
        "--per-node",
        type=float,
        default=750,
        help="tasks a second for each node, or 0 to measure only costs and the network (default: 750)",
    )
    add("--producers", type=int, default=5, help="on a node that has the mean rate (default: 5)")
    add("--leg-s", type=float, default=5, help="a producer then hands over to a new task (default: 5)")
    add("--start-at", type=start_time, default=str(time.time() + 15), metavar="UNIX_TIME", help="(default: in 15 s)")
    add("--seconds", type=int, default=60, help="how long to measure (default: 60)")
    add("--expect-fault", action="store_true")
    add("--fault-at", type=int, metavar="SECONDS", help="when the first is expected (default: half way)")
    add("--depth", type=int, default=5000, help="of each node's chain (default: 5000)")
    add("--hoard", type=int, default=200, help="independent results of 50 ms on each node (default: 200)")
    add("--seed", type=int, default=random.randrange(10**6))
    return parser.parse_args()


def main() -> int:
    options = vars(parse_arguments())
    engine = Engine(options.pop("engine"), options["declared"])
    engine.api.init(address=options.pop("address"))
    await_start = options.pop("start_at")
    plan = Plan(start_s=0, expects_fault=options.pop("expect_fault"), **options)
    report = {"engine": engine.name, **vars(plan), **Run(engine, plan).perform(await_start)}
    engine.api.shutdown()
    print(json.dumps(report))
    return 0 if report["right"] else 1


if __name__ == "__main__":
    sys.exit(main())
