"""What every program here needs: a real cluster in a private namespace, and a way to kill one of its nodes.

A program's `main` returns true if its bug showed. `--control` leaves out the trigger: nothing is killed, and a program
that needs no fault looks at `CONTROL`.
"""

import functools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

if not os.environ.get("ISOLATED"):
    # Workers import this too, and a program may be killed, so only this outer process can remove all their folders.
    prefix = f"cl{os.urandom(4).hex()}"
    os.environ.update(ISOLATED=prefix, PYTHONDONTWRITEBYTECODE="1", PYTHONUNBUFFERED="1")
    sandbox = ["timeout", "-s", "KILL", "240", "unshare", "-npf", "--mount-proc", "--kill-child"]
    shell = ["sh", "-c", 'ip link set lo up; "$@"; exit $?', "sh"]
    try:
        sys.exit(subprocess.call([*sandbox, *shell, sys.executable, *sys.argv]))
    finally:
        for leftover in Path("/var/tmp").glob(f"{prefix}*"):
            shutil.rmtree(leftover, ignore_errors=True)

import numpy as np
import psutil
import upwell as ray

CONTROL = "--control" in sys.argv
new_scratch = functools.partial(tempfile.mkdtemp, prefix=os.environ["ISOLATED"], dir="/var/tmp")
DIR = new_scratch()
UPWELL = os.path.join(os.path.dirname(sys.executable), "upwell")
_pids = {}


def cli(verb, *args):
    command = [UPWELL, verb, "--dir", DIR, *map(str, args)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, timeout=90).stdout


def up(nodes=3, cpus=2, *flags):
    status = json.loads(cli("up", "--nodes", nodes, "--cpus", cpus, "--json", *flags))
    _pids.update((node["id"], node["pid"]) for node in status["nodes"])
    return status["address"]


def start(*args):
    ray.init(address=up(*args))


def node_of(kind, name):
    """Asked from outside, so that the program under test is not changed."""
    for _ in range(50):
        for row in json.loads(cli("list", kind, "--json")):
            if name in json.dumps(row) and row.get("node"):
                return row["node"]
        time.sleep(0.1)
    raise LookupError(name)


def _kill_all(processes):
    for process in processes:
        try:
            process.kill()
        except psutil.NoSuchProcess:
            pass


def kill(node):
    """With its workers, as losing a machine would."""
    if not CONTROL:
        root = psutil.Process(_pids[node])
        _kill_all([root, *root.children(recursive=True)])


def get(refs, timeout=40):
    return ray.get(refs, timeout=timeout)


def differs(got, expected):
    time.sleep(1)  # so that the engine's warnings come first
    print(f"got {got}, expected {expected}")
    return got != expected


def until(condition, timeout=30):
    deadline = time.monotonic() + timeout
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.02)
    return value


def use_rays_libraries():
    """From where `make test-tools` installs them, or else from PYTHONPATH."""
    installed = Path(ray.__file__).parents[2] / "build" / "ray"
    folders = [
        *map(str, sorted(installed.glob("2.*"))[-1:] + list(installed.glob("common"))),
        os.environ.get("PYTHONPATH"),
    ]
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, folders))
    trial = subprocess.run([UPWELL, "run", "-c", "import ray.tune"], timeout=120)
    assert trial.returncode == 0, "this program needs Ray's libraries: see `make test-tools`"


def show_cluster():
    """A failure that is rare must be understood from its one run."""
    for words in ["list", "actors"], ["list", "tasks", "--limit", "20"], ["stack"]:
        subprocess.run(["timeout", "5", UPWELL, *words, "--dir", DIR], stderr=subprocess.DEVNULL)
    for log in sorted(Path(DIR).glob("run/*.log"))[:5]:
        print(log.name, *log.read_text(errors="replace").splitlines()[-8:], sep="\n  ")


def run(main):
    try:
        status = 1 if main() else 0
    except BaseException:
        show_cluster()
        traceback.print_exc()
        status = 2
    if status:
        time.sleep(1)  # for the engine's warnings to arrive
    _kill_all(p for p in psutil.Process(1).children(recursive=True) if p.pid != os.getpid())  # only this namespace's
    os._exit(status)
