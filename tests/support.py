"""What several test modules share. Workers import it too, so it does without pytest."""

import contextlib
import hashlib
import json
import os
import signal
import subprocess
import sys
import textwrap
import time
from pathlib import Path

import upwell
from upwell._core.recording import exempted
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

CPUS = 4
CLUSTER_NODES = 3
PATIENCE_S = 60
UPWELL = [sys.executable, "-m", "upwell"]
LEAN_UPWELL = [sys.executable, "-S", str(Path(upwell.__file__).with_name("_lean.py"))]
"""The same command without the package, which starts in a fifth of the time. Tests look at their clusters often."""


class LocalCluster:
    def __init__(self, directory):
        self.directory = directory
        self.address = None

    def command_line(self, verb, *flags):
        program = LEAN_UPWELL if verb in ("status", "list") else UPWELL
        return [*program, verb, "--dir", self.directory, *map(str, flags)]

    def command(self, verb, *flags):
        command = self.command_line(verb, *flags)
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, timeout=PATIENCE_S).stdout

    def up(self, nodes, cpus, *flags):
        self.address = json.loads(self.command("up", "--nodes", nodes, "--cpus", cpus, "--json", *flags))["address"]

    def status(self):
        return json.loads(self.command("status", "--json"))

    def settled_status(self):
        """One with no learners. On a busy machine a backup may be demoted to one for a moment."""

        def if_settled():
            status = self.status()
            return None if any(shard["learners"] for shard in status["shards"]) else status

        return until(if_settled)

    def nodes(self):
        return self.status()["nodes"]

    def node(self, node_id):
        return next(node for node in self.nodes() if node["id"] == node_id)

    def other_node(self):
        """One that the driver is not at."""
        own = here()
        return next(node for node in self.nodes() if node["id"] != own)

    def listed(self, things):
        return json.loads(self.command("list", things, "--json", "--limit", 2000))

    def job(self, name):
        return next(row for row in self.listed("jobs") if row.get("name") == name)

    def run(self, verb, *flags, **options):
        """For a command that may fail."""
        return run_upwell(verb, "--dir", self.directory, *flags, **options)

    def kill(self, *node_ids):
        """As a power cut would."""
        pids = [node["pid"] for node in self.nodes() if node["id"] in node_ids]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        until(lambda: not any(map(is_running, pids)))

    def node_of(self, actor_class):
        return until(lambda: [row for row in self.listed("actors") if row["label"] == actor_class])[0]["node"]

    def down(self):
        self.command("down")


def write_files(folder, files):
    for name, text in files.items():
        path = folder / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(textwrap.dedent(text))
    return folder


def run_upwell(*arguments, **options):
    command = [*UPWELL, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S, **options)


def here(*_ignored):
    """The ID of the caller's node."""
    return upwell.get_runtime_context().get_node_id()


def kill_node_of(cluster, actor):
    """Kills the node that the actor is on, as a power cut would."""
    node = upwell.get(actor.__ray_call__.remote(here))
    os.kill(cluster.node(node)["pid"], signal.SIGKILL)


def kill_process_of(actor, folder):
    """The ID leaves by a file, so that the call gives the same reply when it is replayed."""

    def sign(_self, path):
        path.write_text(str(os.getpid()))

    upwell.get(actor.__ray_call__.remote(sign, folder / "pid"))
    pid = int((folder / "pid").read_text())
    os.kill(pid, signal.SIGKILL)
    until(lambda: not is_running(pid))


def until(condition):
    """Returns the condition's first true value."""
    deadline = time.monotonic() + PATIENCE_S
    while not (value := condition()):
        assert time.monotonic() < deadline, f"the condition never came true:\n{_seen_by(condition)}"
        time.sleep(0.005)
    return value


def _seen_by(condition):
    """Tries it once more, and tells what it and the functions that it calls return."""
    seen, own = [], sys._getframe()

    def note(frame, event, value):
        if event == "return" and own in (frame.f_back, frame.f_back.f_back):
            seen.append(f"{frame.f_code.co_name}() gave {value!r:.3000}")

    sys.setprofile(note)
    try:
        condition()
    finally:
        sys.setprofile(None)
    return "\n".join(seen[-10:])


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def crash():
    os.kill(os.getpid(), signal.SIGKILL)


@upwell.unrecorded(saves=False)
def attempt(path):
    """Counts its calls in a file, from 1, across processes. Interception is not shown that, or an actor would be
    saved."""
    return exempted(_count)(path)


def _count(path):
    """The file appears with its first mark in it, since tests kill the process as soon as they see it."""
    with open(os.open(os.path.dirname(path), os.O_TMPFILE | os.O_WRONLY), "wb", buffering=0) as first:
        first.write(b".")
        with contextlib.suppress(FileExistsError):
            os.link(f"/proc/self/fd/{first.fileno()}", path, src_dir_fd=0)  # Only `linkat` follows the link.
            return 1
    with open(path, "a") as tally:
        tally.write(".")
        return tally.tell()


@upwell.unrecorded(saves=False)
def unreplayable():
    """Other bytes on every attempt. They are no entropy, for which an actor would be checkpointed."""
    return hashlib.shake_256(b"%d" % time.time_ns()).digest(8)


def on_node(node_id, soft=False):
    return {"scheduling_strategy": NodeAffinitySchedulingStrategy(node_id, soft)}


def script(source, *arguments):
    return [sys.executable, "-c", textwrap.dedent(source), *map(str, arguments)]


def run_script(source, *arguments, **options):
    done = subprocess.run(script(source, *arguments), capture_output=True, text=True, timeout=PATIENCE_S, **options)
    assert done.returncode == 0, done.stderr
    return done


@upwell.remote
def echo(value):
    return value


@upwell.remote(num_cpus=0)
def once_exists(path, value=None):
    """A task that the test can hold back."""
    until(path.exists)
    return value


@upwell.remote
class Counter:
    def __init__(self, count=0):
        self.count = count

    def add(self, amount=1):
        self.count += amount
        return self.count

    def pid(self):
        return os.getpid()


@upwell.remote
class Doubler(Counter.__ray_actor_class__):
    def add(self, amount=1):
        return super().add(2 * amount)
