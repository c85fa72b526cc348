"""A cluster of real nodes on this machine, for tests that add nodes and take them away."""

from __future__ import annotations

import atexit
import contextlib
import functools
import json
import os
import re
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from upwell import _launch
from upwell._core.process import current_address
from upwell._driver import connection
from upwell._driver.embedded import Size

T = TypeVar("T")

_DEFAULT_SIZE = Size(num_cpus=1, num_gpus=0, object_store_memory=150 << 20)
_STORAGE_NODES = 2
_TIMEOUT_S = 30.0
_POLL_S = 0.02


class Node:
    """One node's process. It counts as a machine of its own."""

    def __init__(self, size: Size, folder: Path, flags: list[str], env_vars: dict[str, str], head: bool) -> None:
        self.node_id = self.unique_id = os.urandom(4).hex()
        self.node_ip_address = "127.0.0.1"
        self.head = head
        self.log = folder / f"{self.node_id}.log"
        place = ["--id", self.node_id, "--machine", self.node_id, "--dir", str(folder / self.node_id)]
        command = size.node_command(*place, "--listen", f"{self.node_ip_address}:0", *flags)
        with self.log.open("w") as log:
            self._process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=os.environ | env_vars,
                start_new_session=True,
            )

    def any_processes_alive(self) -> bool:
        return self._process.poll() is None

    def kill_all_processes(self, check_alive: bool = False, allow_graceful: bool = False, wait: bool = True) -> None:
        """As if its machine had lost power."""
        if self.any_processes_alive():
            os.killpg(self._process.pid, signal.SIGKILL)
            self._process.wait()

    kill_raylet = kill_all_processes


class Cluster:
    """Beside the nodes that are added it has two that only keep copies, so that any of the others can be removed.

    Every node ends with this process.
    """

    def __init__(
        self,
        initialize_head: bool = False,
        connect: bool = False,
        head_node_args: dict[str, Any] | None = None,
        shutdown_at_exit: bool = True,
    ) -> None:
        if connect and not initialize_head:
            raise RuntimeError("Cannot connect to uninitialized cluster.")
        self.head_node: Node | None = None
        self.worker_nodes: set[Node] = set()
        self.connected = False
        self.address: str | None = None
        self._storage_nodes: list[Node] = []
        self._cleanup = contextlib.ExitStack()
        if initialize_head:
            self.add_node(**(head_node_args or {}))
        if connect:
            self.connect()

    @property
    def gcs_address(self) -> str | None:
        return self.address

    def connect(self, namespace: str | None = None) -> None:
        if self.address is None:
            raise RuntimeError("Cannot connect to uninitialized cluster.")
        connection.init(self.address, namespace=namespace, ignore_reinit_error=True)
        self.connected = True

    def add_node(self, wait: bool = True, **node_args: Any) -> Node:
        """Takes the sizes and labels that `init()` does, `memory` and `env_vars`. The first node is the head."""
        size = _DEFAULT_SIZE._replace(**{name: node_args[name] for name in Size._fields if name in node_args})
        size.check()
        env_vars = node_args.get("env_vars") or {}
        if self.address is None:
            return self._found(size, env_vars)
        node = self._start(size, self._joining(), env_vars)
        self.worker_nodes.add(node)
        if wait:
            self.wait_for_nodes()
        return node

    def remove_node(self, node: Node, allow_graceful: bool = True) -> None:
        """Kills the node, graceful or not, and waits until the cluster has got over it."""
        node.kill_all_processes()
        self.worker_nodes.discard(node)
        if node is self.head_node:
            self.head_node = None
        self.wait_for_nodes()

    def wait_for_nodes(self, timeout: float = _TIMEOUT_S) -> None:
        """Waits until just the running nodes are members, and it is safe to remove another."""
        _until(self._has_settled, timeout)

    def list_all_nodes(self) -> list[Node]:
        return [*filter(None, [self.head_node]), *self.worker_nodes]

    def remaining_processes_alive(self) -> bool:
        return all(node.any_processes_alive() for node in self.list_all_nodes())

    def shutdown(self) -> None:
        """Also disconnects this process, if it is a driver of this cluster."""
        if self.address and connection.is_initialized() and current_address() == self.address:
            connection.shutdown()
        self._cleanup.close()
        self.head_node, self.worker_nodes, self._storage_nodes = None, set(), []
        self.address, self.connected = None, False

    def _end_with_process(self, founder_pid: int) -> None:
        if os.getpid() == founder_pid:
            self.shutdown()

    def _found(self, size: Size, env_vars: dict[str, str]) -> Node:
        self._folder = Path(self._cleanup.enter_context(tempfile.TemporaryDirectory(prefix="upwell-cluster-")))
        # This also keeps a cluster that nobody refers to from having its folder collected.
        atexit.register(end := functools.partial(self._end_with_process, os.getpid()))
        self._cleanup.callback(atexit.unregister, end)
        head = self.head_node = self._start(size, ["--durability", "memory"], env_vars, head=True)
        found = _until(lambda: re.search(r"Address: (\S+).*the secret (.+?) to it", self._log_of(head), re.S))
        self.address = address = found[1]
        self._cleanup.callback(Path(found[2]).unlink, missing_ok=True)
        connection.started_here.append(address)
        self._cleanup.callback(connection.started_here.remove, address)
        self._cleanup.callback(connection.forget_cluster)
        small, flags = Size(object_store_memory=_DEFAULT_SIZE.object_store_memory), [*self._joining(), "--storage-only"]
        self._storage_nodes = [self._start(small, flags, {}) for _ in range(_STORAGE_NODES)]
        self.wait_for_nodes()
        return head

    def _start(self, size: Size, flags: list[str], env_vars: dict[str, str], head: bool = False) -> Node:
        node = Node(size, self._folder, flags, env_vars, head)
        self._cleanup.callback(node.kill_all_processes)
        return node

    def _log_of(self, node: Node) -> str:
        if not node.any_processes_alive():
            raise RuntimeError(f"A node exited:\n{node.log.read_text()}")
        return node.log.read_text()

    def _running(self) -> list[Node]:
        """A node that was killed is gone by design. One that gave up is an error."""
        nodes = [*self.list_all_nodes(), *self._storage_nodes]
        return [node for node in nodes if node._process.poll() != -signal.SIGKILL]

    def _joining(self) -> list[str]:
        return ["--join", self._everyones_address()]

    def _everyones_address(self) -> str:
        def endpoint(node: Node) -> str:
            return _until(lambda: re.search(r"listens on (\S+),", self._log_of(node)))[1]

        return f"{','.join(map(endpoint, self._running()))}/{str(self.address).rpartition('/')[2]}"

    def _has_settled(self) -> bool:
        command = _launch.command("upwell", "status", "--json", "--address", self._everyones_address())
        answer = subprocess.run(command, capture_output=True, text=True)
        if answer.returncode != 0:
            return False
        status, running = json.loads(answer.stdout), {node.node_id for node in self._running()}
        states = {node["id"]: node["state"] for node in status["nodes"] if node["alive"]}
        is_safe = all(
            shard["primary"] in running and len(running.intersection(shard["backups"])) >= min(2, len(running) - 1)
            for shard in status["shards"]
        )
        return is_safe and states == dict.fromkeys(running, "ready")


def _until(condition: Callable[[], T | None], timeout_s: float = _TIMEOUT_S) -> T:
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError("Timed out while waiting for nodes to join or to leave.")
        time.sleep(_POLL_S)
    return value
