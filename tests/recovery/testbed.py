"""A real cluster, and ways to kill what a program runs on that need no help from the program."""

import contextlib
import json

import psutil

import upwell
from support import is_running, until
from upwell._core.process import attached

OF_SLOWNESS = (
    "are falling behind",
    "of its time on snapshots",
    "can have no snapshot, since no snapshot holds threads that take turns",
    "can have no snapshot, since no snapshot holds its thread",
)
"""A busy machine can make a checkpoint late, and any call with threads long. No other obstacle is excused."""


def warnings():
    """The program's saved warnings, but for those of slowness. Call it after getting the results in question."""
    session = attached().session
    texts = (text for _, text in session.list_warnings(session.caller_id))
    return [text for text in texts if not any(words in text for words in OF_SLOWNESS)]


class Testbed:
    __test__ = False

    def __init__(self, cluster):
        self.cluster = cluster
        self.has_shown_warnings = False
        self._nodes = {}

    def start(self, nodes=3, cpus=2, flags=(), **init_options):
        self.cluster.up(nodes, cpus, *flags)
        self._nodes = {node["id"]: psutil.Process(node["pid"]) for node in self.cluster.nodes()}
        upwell.init(self.cluster.address, **init_options)

    def restart_nodes(self):
        """Those that are down."""
        self.cluster.command("up")
        self._nodes = {node["id"]: psutil.Process(node["pid"]) for node in self.cluster.nodes()}

    def stop(self):
        """Quicker than an orderly end."""
        for node in self._nodes:
            self.kill_node(node)

    def list(self, kind):
        return json.loads(self.cluster.command("list", kind, "--json"))

    def listed(self, name):
        """The rows of `upwell list` for the actors of this class, or else for the running tasks of this function."""
        for kind in "actors", "tasks":
            rows = [row for row in self.list(kind) if row["label"].rpartition(".")[2] == name]
            if rows := [row for row in rows if kind == "actors" or row["state"] in ("running", "blocked")]:
                return rows
        return []

    def node_of(self, name):
        """Waits for an actor of this class or a running task of this function, and returns its node's ID."""
        return until(lambda: self.listed(name))[0]["node"]

    def kill_node(self, node):
        """With its workers, as the loss of its machine would."""
        with contextlib.suppress(psutil.NoSuchProcess):
            _kill([self._nodes[node], *self._nodes[node].children(recursive=True)])

    def kill_node_of(self, name, meanwhile=None):
        """No checkpoint of that node's can be of a later moment than `meanwhile` is called in."""
        node = self.node_of(name)
        if meanwhile:
            self._nodes[node].suspend()
            meanwhile()
        self.kill_node(node)

    def kill_worker_of(self, name):
        """Kills every worker of that node, since nothing outside can tell them apart."""
        node = self._nodes[self.node_of(name)]
        _kill(workers := [worker for template in node.children() for worker in template.children()])
        until(lambda: not any(worker.is_running() for worker in workers))  # A zombie's threads may keep its socket.

    def warnings(self):
        self.has_shown_warnings = True
        return warnings()


def _kill(processes):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
    until(lambda: not any(is_running(process.pid) for process in processes))
