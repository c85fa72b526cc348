"""Strikes a cluster with faults under load, and judges the record. See chaos/README.md."""

import argparse
import shutil
import sys
import tempfile
from pathlib import Path

from chaos.checker.report import judge


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m chaos", description=__doc__)
    verbs = parser.add_subparsers(dest="verb", required=True)
    run = verbs.add_parser("run", help="do it all on this computer, in namespaces")
    client = verbs.add_parser("client", help="load a cluster and write a record")
    read = verbs.add_parser("read", help="once the clients have ended, read what their records say was left unread")
    check = verbs.add_parser("check", help="judge the records (*.jsonl) and logs (*.log) in and under a folder")
    for verb in (run, client):
        verb.add_argument("--seconds", type=float, default=180)
        verb.add_argument("--seed", type=int, default=1)
    for verb in (client, read):
        verb.add_argument("--address", required=True)
        verb.add_argument("--patience", type=float, default=60, help="seconds that an answer may take at the end")
    for verb in (client, read, check):
        verb.add_argument("--records", type=Path, required=True, help="the folder")
    run.add_argument("--records", type=Path, help="a new folder; by default one that is kept only on failure")
    run.add_argument("--cpus", type=int, default=2, help="of each node; with one, brief tasks move in parcels")
    run.add_argument("--durability", choices=["disk", "memory"], default="disk")
    run.add_argument("--run-ahead", action="store_true", help="every client runs ahead of the log, and not just one")
    client.add_argument("--run-ahead", action="store_true")
    client.add_argument("--threads", type=int, default=3)
    run.add_argument("--only", nargs="+", default=[], metavar="FAULT", help="to narrow down a failure")
    client.add_argument("--name", required=True, help="unique in the run, without spaces")
    return parser.parse_args()


def main() -> bool:
    # Each verb imports only its own part, so that checking works where the engine is not installed.
    args = parse()
    if args.verb == "run":
        from chaos.testbed import run, sandbox

        sandbox.enter("chaos")
        folder = (args.records or Path(tempfile.mkdtemp(prefix="upwell-chaos-"))).absolute()
        print(f"Seed {args.seed}, for {args.seconds:g} s. Records and logs are in {folder}", flush=True)
        run.run(folder, args.seed, args.seconds, args.only, args.cpus, args.durability, args.run_ahead)
        passed = judge(folder)
        if passed and not args.records:
            shutil.rmtree(folder)
        return passed
    if args.verb == "check":
        return judge(args.records)
    from chaos.clients import drivers

    if args.verb == "client":
        load = drivers.Load(args.seed, args.seconds, args.threads, args.run_ahead)
        drivers.make_load(args.address, args.records, args.name, load, args.patience)
    else:
        drivers.read_leftovers(args.address, args.records, args.patience)
    return True


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
