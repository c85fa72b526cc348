"""Three real nodes, seen and struck from outside through the `upwell` command."""

import contextlib
import json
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


def node_of(name: str) -> Fault:
    """The loss of the machine where this class or function is running."""
    return Fault(name, takes_node=True)


def worker_of(name: str) -> Fault:
    """The death of its worker, and of its node's other workers, since nothing outside can tell them apart."""
    return Fault(name, takes_node=False)


class Cluster:
    def __init__(self, folder: Path, cpus: int) -> None:
        self._folder = folder
        self._has_lost_node = False
        self.address = json.loads(self.command("up", "--nodes", 3, "--cpus", cpus, "--json"))["address"]

    def command(self, verb: str, *args) -> str:
        words = [sys.executable, "-m", "upwell", verb, "--dir", str(self._folder), *map(str, args)]
        return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True, timeout=2 * PATIENCE_S).stdout

    def aim(self, fault: Fault) -> list[psutil.Process]:
        """The processes that the fault would end."""
        if fault.takes_node and self._has_lost_node:
            self._make_whole()
        nodes = {node["id"]: node["pid"] for node in self._status()["nodes"]}
        row = _until(lambda: self._running(fault.victim), f"{fault.victim} is not running")
        node = psutil.Process(nodes[row["node"]])
        if not fault.takes_node:
            return [worker for template in node.children() for worker in template.children(recursive=True)]
        self._has_lost_node = True
        return [node, *node.children(recursive=True)]

    def _running(self, name: str) -> dict | None:
        for row in json.loads(self.command("list", "actors" if name[0].isupper() else "tasks", "--json")):
            if name in row["label"] and row["node"] and row["state"] in ("running", "blocked", "idle"):
                return row
        return None

    def _status(self) -> dict:
        return json.loads(self.command("status", "--json"))

    def _make_whole(self) -> None:
        """Three nodes outlive the loss of only one at a time."""
        self.command("up")

        def is_whole() -> bool:
            status = self._status()
            is_ready = all(node["alive"] and node["state"] == "ready" for node in status["nodes"])
            return is_ready and all(len(shard["backups"]) == 2 for shard in status["shards"])

        _until(is_whole, "the cluster did not become whole")


def kill(processes: list[psutil.Process]) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()


def _until(condition, complaint: str):
    deadline = time.monotonic() + PATIENCE_S
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise NotExercised(complaint)
        time.sleep(0.1)
    return value
