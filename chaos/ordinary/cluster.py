"""Three real nodes, seen and struck from outside through the `upwell` command."""

import contextlib
import json
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

import psutil

PATIENCE_S = 60


class NotExercised(Exception):
    """The fault found nothing to strike, so the run shows nothing."""


class Fault(NamedTuple):
    victim: str
    takes_node: bool
    thaws_after_s: float | None = None
    strikes_recovery: bool = False


def node_of(name: str) -> Fault:
    """The loss of the machine where this class or function is running."""
    return Fault(name, takes_node=True)


def worker_of(name: str) -> Fault:
    """The death of its worker, and of its node's other workers, since nothing outside can tell them apart."""
    return Fault(name, takes_node=False)


def freeze_of(name: str) -> Fault:
    """Its machine stands still for long enough to be taken for dead, and then goes on."""
    return Fault(name, takes_node=True, thaws_after_s=5)


def twice(fault: Fault) -> Fault:
    """The same, and then the death of the worker that has just begun to recover it."""
    return fault._replace(strikes_recovery=True)


class Cluster:
    def __init__(self, folder: Path, cpus: int) -> None:
        self._folder, self._cpus = folder, cpus
        self._has_lost_node = False
        self.address = self._found()

    def command(self, verb: str, *args) -> str:
        words = [sys.executable, "-m", "upwell", verb, *self._where(), *map(str, args)]
        return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True, timeout=2 * PATIENCE_S).stdout

    def aim(self, fault: Fault) -> list[psutil.Process]:
        """The processes that the fault would end."""
        if fault.takes_node and self._has_lost_node:
            self._make_whole()
        nodes = self._pids()
        row = until(lambda: self._running(fault.victim), f"{fault.victim} is not running")
        node = psutil.Process(nodes[row["node"]])
        if not fault.takes_node:
            return self._workers_of(node)
        self._has_lost_node = True
        return [node, *node.children(recursive=True)]

    def _found(self) -> str:
        return json.loads(self.command("up", "--nodes", 3, "--cpus", self._cpus, "--json"))["address"]

    def _start_dead_nodes(self) -> None:
        self.command("up")

    def _where(self) -> list[str]:
        return ["--dir", str(self._folder)]

    def _pids(self) -> dict[str, int]:
        return {node["id"]: node["pid"] for node in self._status()["nodes"]}

    def _workers_of(self, node: psutil.Process) -> list[psutil.Process]:
        return [worker for template in node.children() for worker in template.children(recursive=True)]

    def _running(self, name: str) -> dict | None:
        for row in json.loads(self.command("list", "actors" if name[0].isupper() else "tasks", "--json")):
            if name in row["label"] and row["node"] and row["state"] in ("running", "blocked", "idle"):
                return row
        return None

    def _status(self) -> dict:
        return json.loads(self.command("status", "--json"))

    def _make_whole(self) -> None:
        """Three nodes outlive the loss of only one at a time."""
        self._start_dead_nodes()

        def is_whole() -> bool:
            status = self._status()
            is_ready = all(node["alive"] and node["state"] == "ready" for node in status["nodes"])
            return is_ready and all(len(shard["backups"]) == 2 for shard in status["shards"])

        until(is_whole, "the cluster did not become whole")


def kill(processes: list[psutil.Process], how: signal.Signals = signal.SIGKILL) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(how)


def until(condition, complaint: str):
    deadline = time.monotonic() + PATIENCE_S
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise NotExercised(complaint)
        time.sleep(0.1)
    return value
