"""One row's cluster and figures. Each machine has a network namespace, cores, a folder and cgroups of its own."""

import contextlib
import json
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import psutil

import upwell
from chaos.testbed import cgroups
from chaos.testbed.cluster import PORT, UPWELL, send
from chaos.testbed.network import SUBNET, Host, Network

MB, GB = 1 << 20, 1 << 30


def on(number: int) -> dict[str, dict[str, float]]:
    """The options that pin a task or an actor to a machine."""
    return {"resources": {f"m{number}": 0.001}}


def until(condition: Callable[[], object], seconds: float) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, f"still waiting after {seconds} s"
        time.sleep(0.1)


def milliseconds(seconds: Sequence[float]) -> str:
    """The median, the 99th percentile and the worst."""
    return "/".join(f"{1000 * each:.1f}" for each in np.percentile(seconds, [50, 99, 100]))


def family(pid: int) -> list[psutil.Process]:
    """A node, and then its workers."""
    with contextlib.suppress(psutil.NoSuchProcess):
        return [node := psutil.Process(pid), *node.children(recursive=True)]
    return []


class Machine:
    """One with no `host` is the row's own, and so shares memory with it. No fault of the network can strike that."""

    def __init__(self, rig: "Rig", number: int, cores: list[int], host: Host | None) -> None:
        self.number, self.id, self.cores, self.host, self._rig = number, f"{number:08x}", cores, host, rig
        self.address = f"{host.ip if host else f'{SUBNET}.254'}:{PORT}"
        self.folder, self.log = rig.folder / f"node{number}", rig.folder / f"node{number}.log"
        self.cpus, self.flags = len(cores), list[str]()
        self._cgroups: list[Path] = []

    def own_cgroup(self, controller: str) -> Path:
        """Call it before the node starts."""
        self._cgroups.append(self._rig.cleanup.enter_context(cgroups.cgroup(controller)))
        return self._cgroups[-1]

    def limit_memory(self, limit_bytes: int) -> Path:
        (cgroup := self.own_cgroup("memory")).joinpath("memory.limit_in_bytes").write_text(str(limit_bytes))
        return cgroup

    def spawn(self, command: Sequence[object], **how: Any) -> subprocess.Popen[bytes]:
        pinned = ["taskset", "-c", ",".join(map(str, self.cores)), *map(str, command)]
        return subprocess.Popen(self.host.command(*pinned) if self.host else pinned, **how)

    def start(self, *flags: object) -> None:
        place = ["--id", self.id, "--machine", f"m{self.number}", "--dir", self.folder, "--listen", self.address]
        size = ["--cpus", self.cpus, "--resources", json.dumps({f"m{self.number}": 1000})]
        command = [*UPWELL, "node", "--key-file", os.environ["UPWELL_KEY_FILE"], *place, *size, *self.flags, *flags]
        with self.log.open("ab") as log:
            self.process = self.spawn(cgroups.inside(self._cgroups, command), stdout=log, stderr=log)

    def signal(self, which: signal.Signals) -> None:
        """To the node and its workers, as the loss or the pause of a machine would."""
        send(family(self.process.pid), which)

    def kill(self) -> None:
        self.signal(signal.SIGKILL)
        self._rig.living.remove(self)


class Rig:
    def __init__(self, folder: Path, cleanup: contextlib.ExitStack, network: Network, *founders_flags: str) -> None:
        self.folder, self.cleanup, self.network, self._founders_flags = folder, cleanup, network, founders_flags
        self.living: list[Machine] = []
        self.figures: dict[str, object] = {}
        self.misses: list[str] = []
        (key := folder / "cluster.key").touch(0o600)
        key.write_text(os.urandom(32).hex())
        cleanup.enter_context(mock.patch.dict(os.environ, UPWELL_HOME=str(folder), UPWELL_KEY_FILE=str(key)))

    def machines(self, count: int) -> list[Machine]:
        """They have up to four cores each, and are not started. The first is the row's own."""
        cores = sorted(os.sched_getaffinity(0))
        each = min(4, len(cores) // count)
        hosts = [None, *(self.network.add_host(f"m{number}") for number in range(2, count + 1))]
        return [Machine(self, index + 1, cores[index * each :][:each], host) for index, host in enumerate(hosts)]

    def start(self, machines: list[Machine], store_bytes: int | None = 2 * GB) -> list[Machine]:
        """Forms their cluster, and connects this process to it."""
        self.form(machines, store_bytes)
        upwell.init(address=machines[0].address, namespace="envelope")
        return machines

    def form(self, machines: list[Machine], store_bytes: int | None) -> None:
        """Starts their nodes, and waits until every shard is at home and has its copies."""
        store = ["--store-bytes", store_bytes] if store_bytes else []
        machines[0].start(*store, *self._founders_flags)
        for machine in machines[1:]:
            machine.start(*store, "--join", machines[0].address)
        self.living += machines

        def is_whole(shard: dict[str, Any]) -> bool:
            has_copies = len(shard["backups"]) >= min(2, len(machines) - 1) and not shard["learners"]
            return has_copies and shard["primary"] == shard["home"]

        until(lambda: sum(map(is_whole, self.status()["shards"])) == len(machines), 60)

    def status(self) -> dict[str, Any]:
        address = ",".join(machine.address for machine in self.living)
        asked = subprocess.run([*UPWELL, "status", "--json", "--address", address], capture_output=True)
        return json.loads(asked.stdout or '{"nodes": [], "shards": []}')

    @contextlib.contextmanager
    def timed(self, name: str) -> Iterator[None]:
        self.figures[name], began = "unfinished", time.monotonic()
        yield
        self.figures[name] = round(time.monotonic() - began, 2)

    def target(self, name: str, figure: float, *, at_least: float = -np.inf, at_most: float = np.inf) -> None:
        """Records a figure, and has the row miss if it is out of bounds."""
        self.figures[name] = round(float(figure), 3)
        if not at_least <= figure <= at_most:
            self.misses.append(name)
