"""Clusters on this machine, started for one run and seen only from outside."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
from typing import NamedTuple

import psutil

# A real disk, so that fsync costs.
ON_DISK = "/var/tmp"
_ISOLATED = "UPWELL_TRAINING_ISOLATED"
_MAX_RAY_STORE_BYTES = 8 << 30


class Node(NamedTuple):
    id: str
    pid: int
    leader: bool


def kill(node: Node) -> None:
    """Kills a node together with its workers, as losing its machine would."""
    root = psutil.Process(node.pid)
    for process in [root, *root.children(recursive=True)]:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()


def isolate() -> None:
    """Restarts this program where only loopback exists, and where all that it starts ends with it.

    Ray listens on every interface, and lets anyone in.
    """
    if not os.environ.get(_ISOLATED):
        os.environ.update({_ISOLATED: "1", "RAY_USAGE_STATS_ENABLED": "0"})
        as_root = [] if os.geteuid() == 0 else ["--map-root-user"]
        unshare = ["unshare", *as_root, "--net", "--pid", "--fork", "--mount-proc", "--kill-child"]
        shell = ["sh", "-c", 'ip link set lo up && "$@"; exit $?', "sh"]
        os.execvp("unshare", [*unshare, *shell, sys.executable, *sys.orig_argv[1:]])


class UpwellCluster:
    def __init__(self, nodes: int, cpus: int, durability: str, *flags: str, parent: str = ON_DISK):
        self.dir = tempfile.mkdtemp(prefix="upwell-training-", dir=parent)
        settings = [f"--nodes={nodes}", f"--cpus={cpus}", f"--durability={durability}", *flags]
        self._dashboard: subprocess.Popen | None = None
        self.address: str = json.loads(self._command("up", *settings, "--json"))["address"]

    def status(self) -> list[dict]:
        """What each living node says of itself."""
        return [node for node in json.loads(self._command("status", "--json"))["nodes"] if node["alive"]]

    def nodes(self) -> list[Node]:
        return [Node(node["id"], node["pid"], "leader" in node["roles"]) for node in self.status()]

    def spared_by(self, victim: Node) -> set[str]:
        """The nodes whose shards have no copy on `victim`."""
        shards = json.loads(self._command("status", "--json"))["shards"]
        return {shard["home"] for shard in shards if victim.id not in (shard["primary"], *shard["backups"])}

    def revive(self) -> None:
        """Restarts the nodes that are down, and waits until they have caught up."""
        self._command("up")

    def open_dashboard(self) -> None:
        command = [sys.executable, "-m", "upwell", "dashboard", "--dir", self.dir]
        self._dashboard = subprocess.Popen(command, stdout=sys.stderr)

    def close(self, keep_logs: bool) -> None:
        if self._dashboard:
            self._dashboard.terminate()
            self._dashboard.wait()
        self._command("down")
        if keep_logs:
            print(f"The nodes' logs are in {self.dir}", file=sys.stderr)
        else:
            shutil.rmtree(self.dir)

    def _command(self, verb: str, *flags: str) -> str:
        command = [sys.executable, "-m", "upwell", verb, "--dir", self.dir, *flags]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


class RayCluster:
    def __init__(self, nodes: int, cpus: int):
        self._dir = os.environ["RAY_TMPDIR"] = tempfile.mkdtemp(prefix="ray")
        from ray.cluster_utils import Cluster

        self._cluster = Cluster()
        store_bytes = min(_MAX_RAY_STORE_BYTES, psutil.virtual_memory().total // (4 * nodes))
        size = {"num_cpus": cpus, "object_store_memory": store_bytes}
        self._members = [self._cluster.add_node(**size, include_dashboard=False)]
        self._members += [self._cluster.add_node(**size) for _ in range(nodes - 1)]
        self.address: str = self._cluster.address

    def nodes(self) -> list[Node]:
        return [Node(m.node_id, m.all_processes["raylet"][0].process.pid, m.head) for m in self._members]

    def spared_by(self, victim: Node) -> set[str]:
        return {node.id for node in self.nodes()} - {victim.id}

    def close(self, keep_logs: bool) -> None:
        self._cluster.shutdown()
        if keep_logs:
            print(f"The nodes' logs are in {self._dir}", file=sys.stderr)
        else:
            shutil.rmtree(self._dir, ignore_errors=True)
