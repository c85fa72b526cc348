"""One step of the climb, on one host. README.md says in which order to take them, and where."""

import argparse
import json
import signal
import socket
import sys
import time
from pathlib import Path

from . import experiments, witness
from .host import Host


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.climb", description=__doc__)
    add = parser.add_argument
    add("--hosts", type=Path, required=True, metavar="FILE", help="one name or address on each line")
    add("--me", default=socket.gethostname(), help="this host's line in that file (default: its host name)")
    add("--dir", type=Path, default=Path("/var/tmp/upwell-climb"), help="for data and logs (default: %(default)s)")
    add("--nodes-each", type=int, default=2, help="on every host, each with one core (default: 2)")
    add("--host-cores", type=int, help="that a host's nodes may use together (default: one for each)")
    add("--engine", choices=["upwell", "ray"], default="upwell")
    verb = parser.add_subparsers(dest="verb", required=True).add_parser

    verb("up", help="start this host's nodes, or those of them that are down")
    verb("down", help="kill them")
    add = verb("freeze", help="stop them dead and silent, with their workers").add_argument
    add("--at", type=float, default=0, metavar="UNIX_TIME")
    add = verb("await", help="wait until the cluster is whole").add_argument
    add("--seconds", type=float, default=120)
    run, testify = verb("run", help="run an experiment"), verb("witness", help="submit through a partition")
    for timed in run, testify:
        timed.add_argument("--start-at", type=float, default=time.time() + 20, metavar="UNIX_TIME")
        timed.add_argument("--seconds", type=int, default=60)
    run.add_argument("experiment", choices=experiments.EXPERIMENTS)
    run.add_argument("--declared", action="store_true")
    run.add_argument("--out", type=Path, required=True, metavar="FILE")
    run.add_argument("--flag", action="append", default=[], help="pass this on to the experiment's program")
    return parser.parse_args()


def main() -> bool:
    args = parse_arguments()
    names = args.hosts.read_text().split()
    host = Host(args.engine, names, names.index(args.me), args.dir, args.nodes_each, args.host_cores)
    match args.verb:
        case "up":
            host.up()
        case "down":
            host.signal_all(signal.SIGKILL)
        case "freeze":
            host.signal_all(signal.SIGSTOP, args.at)
        case "await":
            return experiments.await_whole(host, args.seconds)
        case "run":
            return experiments.run(
                host, args.experiment, args.declared, args.start_at, args.seconds, args.out, args.flag
            )
        case "witness":
            testimony = witness.testify(host.own_address, args.start_at, args.seconds)
            print(json.dumps(testimony))
            return testimony["right"]
    return True


if __name__ == "__main__":
    sys.exit(not main())
