"""Records where a machine's time goes while the main job runs, and prints the tables of all machines."""

import argparse
import json
import subprocess
import sys
import time
from pathlib import Path

from .record import Recorder
from .table import render

PERIOD_S = 1


def record(path: Path, command: list[str]) -> int:
    recorder = Recorder()
    with subprocess.Popen(command) as process, open(path, "w", buffering=1) as out:
        while process.poll() is None:
            print(json.dumps({"at_s": time.time(), **recorder.sample()}), file=out)
            time.sleep(PERIOD_S)
    return process.returncode


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.time_spent", description=__doc__)
    commands = parser.add_subparsers(dest="action", required=True)
    recording = commands.add_parser("record", help="sample this machine for as long as a command runs")
    recording.add_argument("file", type=Path)
    recording.add_argument("command", nargs=argparse.REMAINDER)
    commands.add_parser("table", help="sum up one file for each machine").add_argument("files", type=Path, nargs="+")
    args = parser.parse_args()
    if args.action == "record":
        return record(args.file, args.command)
    print(render({path.stem: [json.loads(line) for line in path.read_text().splitlines()] for path in args.files}))
    return 0


if __name__ == "__main__":
    sys.exit(main())
