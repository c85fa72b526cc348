"""Runs ordinary programs through the deaths of nodes and workers, and judges each. See chaos/README.md."""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from chaos.ordinary import libraries
from chaos.ordinary.verdicts import judge

HERE = Path(__file__).resolve().parent
LIMIT_S = 300
EVIDENCE_CHARACTERS = 3000
PASSING = {"right", "warned", "xfail"}
OPEN_BUGS: dict[str, str] = {}
"""The programs that a known issue can make go wrong, depending on where their kills fall. Any other fails the run."""
# The shell stays as process 1, to reap the orphans of killed nodes. All that a program starts ends with it.
SANDBOX = [
    *("timeout", "--signal=KILL", str(LIMIT_S), "unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child"),
    *("sh", "-c", 'ip link set lo up; mount -t tmpfs shm /dev/shm; "$@"; exit $?', "sh"),
]
# With one thread, a library's arithmetic is the same in the driver's twin of an actor as in the actor.
ENVIRONMENT = {"PYTHONPATH": str(HERE.parents[1]), "PYTHONUNBUFFERED": "1", "OMP_NUM_THREADS": "1"}


def all_programs() -> list[str]:
    return sorted(path.stem for path in HERE.glob("programs/*.py"))


def try_program(name: str, is_control: bool, logs: Path) -> str:
    folder = Path(tempfile.mkdtemp(prefix="upwell-trial-"))
    program = ["-m", "chaos.ordinary.libraries"] if libraries.is_case(name) else [HERE / "programs" / f"{name}.py"]
    command = [*SANDBOX, sys.executable, *program, folder, name, *["--control"] * is_control]
    log = logs / f"{name}.log"
    with log.open("w") as output:
        status = subprocess.call(command, env=os.environ | ENVIRONMENT, stdout=output, stderr=output)
    shutil.rmtree(folder, ignore_errors=True)
    verdict, reason = judge(name, status, log.read_text(errors="replace"))
    if name in OPEN_BUGS and verdict in ("loud", "SILENT") and not is_control:
        verdict, reason = "xfail", f"{OPEN_BUGS[name]} is a known issue. {verdict}: {reason}"
    print(f"{verdict:7}{name:23} {reason:.300}".rstrip(), flush=True)
    if verdict not in PASSING:
        print(log.read_text(errors="replace")[-EVIDENCE_CHARACTERS:], flush=True)
    return verdict


def main() -> bool:
    parser = argparse.ArgumentParser(prog="python -m chaos.ordinary", description=__doc__)
    parser.add_argument("programs", nargs="*", help="names in chaos/ordinary/programs; by default all")
    parser.add_argument("--libraries", nargs="+", metavar="PATTERN", help="run these instead, such as 'Hdf5*-task-*'")
    parser.add_argument("--control", action="store_true", help="kill nothing")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3))
    parser.add_argument("--logs", type=Path, default=Path("build/ordinary"), help="where each one's output goes")
    args = parser.parse_args()
    if os.geteuid() != 0:
        sys.exit("Namespaces need root: run this under sudo.")
    args.logs.mkdir(parents=True, exist_ok=True)
    names = libraries.cases(args.libraries) if args.libraries else args.programs or all_programs()
    with ThreadPoolExecutor(args.jobs) as pool:
        counts = Counter(pool.map(lambda name: try_program(name, args.control, args.logs), names))
    print(", ".join(f"{count} {verdict}" for verdict, count in counts.most_common()) + f". Output is in {args.logs}")
    return counts.keys() <= PASSING


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
