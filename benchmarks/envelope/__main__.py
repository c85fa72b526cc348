"""What a sick machine, a narrow link, a shortage or a backlog costs everybody else. See README.md."""

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from benchmarks.envelope.rig import Rig
from benchmarks.envelope.rows import all_rows
from chaos.testbed import sandbox
from chaos.testbed.network import Network


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.envelope", description=__doc__)
    parser.add_argument("rows", nargs="*", metavar="ROW[:SIZE]", help="by default, all")
    parser.add_argument("--list", action="store_true", help="print the rows and their usual sizes")
    parser.add_argument("--limit-s", type=int, default=300, help="for each row")
    parser.add_argument("--found", default="", help="flags for the first node, as in --found=--durability=memory")
    parser.add_argument("--logs", type=Path, help="a folder in which to keep the nodes' logs")
    parser.add_argument("--folder", type=Path, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if unknown := [word for word in args.rows if word.partition(":")[0] not in all_rows()]:
        parser.error(f"no row is called {unknown[0]}: see --list")
    return args


def run_apart(word: str, args: argparse.Namespace) -> bool:
    with tempfile.TemporaryDirectory(prefix="upwell-envelope-", dir="/var/tmp") as folder:
        flags = [f"--folder={folder}", f"--limit-s={args.limit_s}", f"--found={args.found}"]
        status = subprocess.run([sys.executable, "-m", __package__, word, *flags]).returncode
        for log in Path(folder).glob("*.log") if args.logs else []:
            (args.logs / word).mkdir(parents=True, exist_ok=True)
            shutil.copy(log, args.logs / word)
    return status == 0


def run_here(word: str, args: argparse.Namespace) -> bool:
    def give_up(*_: object) -> None:
        raise TimeoutError(f"not done in {args.limit_s} s")

    sandbox.enter(__package__)
    name, _, size = word.partition(":")
    measure, usual_size = all_rows()[name]
    signal.signal(signal.SIGALRM, give_up)
    with contextlib.ExitStack() as cleanup:
        rig = Rig(args.folder, cleanup, Network(), *args.found.split())
        signal.alarm(args.limit_s)
        try:
            measure(rig, int(size or usual_size))
            verdict = f"missed {', '.join(rig.misses)}" if rig.misses else "right"
        except Exception as error:
            traceback.print_exc()
            verdict = f"failed: {error!r:.200}"
        signal.alarm(0)
        if dead := [machine.number for machine in rig.living if machine.process.poll() is not None]:
            verdict = f"nodes {dead} died; {verdict}"
        print(json.dumps({"row": f"{name}:{size or usual_size}", "verdict": verdict, **rig.figures}), flush=True)
    return verdict == "right"


def main() -> None:
    args = parse()
    if args.list:
        for name, (measure, usual_size) in all_rows().items():
            print(f"{f'{name}:{usual_size}':30} {measure.__doc__}")
    elif args.folder:
        os._exit(not run_here(args.rows[0], args))  # Leaving in order would wait for a cluster that may be gone.
    else:
        verdicts = [run_apart(word, args) for word in args.rows or all_rows()]
        sys.exit(not all(verdicts))


if __name__ == "__main__":
    main()
