"""Runs the benchmarks on many machines. Start it on every host at once: see README.md."""

import argparse
import os
import signal
import socket
import sys
from pathlib import Path

from .comparison import rounds
from .host import Host
from .script import Script

RATES = ["rate", "skewed-rate", "logged-rate", "skewed-logged-rate", "lasting-rate", "skewed-lasting-rate"]
STEPS = ["network", "up", "calm", "declared", "up", "ordinary", "up", *RATES, "down"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.full_size", description=__doc__)
    add = parser.add_argument
    add("steps", nargs="*", default=STEPS, metavar="STEP", help=f"compare, or any of the default: {' '.join(STEPS)}")
    add("--hosts", type=Path, required=True, metavar="FILE", help="one name or address on each line")
    add("--me", default=socket.gethostname(), help="this host's line in that file (default: its host name)")
    add("--dir", type=Path, default=Path("/var/tmp/upwell-full-size"), help="for data and logs (default: %(default)s)")
    add("--out", type=Path, required=True, metavar="FOLDER", help="for the first host's reports")
    add("--engine", choices=["upwell", "ray"], default="upwell")
    add("--nodes-each", type=int, default=8, help="on every host, each with one core (default: 8)")
    add("--simulators-each", type=float, default=20, help="on every node (default: 20)")
    add("--depth", type=int, default=5000, help="of each node's chain (default: 5000)")
    add("--warm-up-s", type=float, default=35, help="from the end of the launch to measuring (default: 35)")
    add("--pace", type=float, default=1, help="multiplies the times between faults (default: 1)")
    add("--rate-s", type=int, default=60, help="of each rate, and of calm (default: 60)")
    add("--logged-rate", type=float, default=750, help="ordinary tasks a second for each node (default: 750)")
    add("--patience-s", type=float, default=90, help="for the cluster to be whole (default: 90)")
    add("--seed", type=int, default=0, help="chooses the victims (default: 0)")
    rounds.add_arguments(parser)
    args = parser.parse_args()
    if unknown := set(args.steps) - {*STEPS, "compare"}:
        parser.error(f"there is no step {unknown.pop()}")
    return args


def main() -> None:
    args = parse_arguments()
    names = args.hosts.read_text().split()
    args.out.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that a comparison's nodes are ended then too
    key_file = os.environ["UPWELL_KEY_FILE"]
    os.environ.update(RAY_AUTH_MODE="token", RAY_AUTH_TOKEN_PATH=key_file, RAY_USAGE_STATS_ENABLED="0")
    script = Script(Host(args.engine, names, names.index(args.me), args.dir, args.nodes_each), args)
    if failed := [step for step in args.steps if not script.take(step)]:
        sys.exit(f"there were errors in {', '.join(failed)}: see steps.jsonl on the first host")


if __name__ == "__main__":
    main()
