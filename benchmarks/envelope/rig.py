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

import numpy as np
import psutil

import upwell
from chaos.testbed import cgroups
from chaos.testbed.cluster import PORT, UPWELL, send
from chaos.testbed.network import SUBNET, Network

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


class Machine:
    """Machine 1 is the row's own, and so shares memory with it. No fault of the network can strike that one."""

    def __init__(self, rig: "Rig", number: int, cores: list[int]) -> None:
        self.number, self.id, self.cores, self._rig = number, f"{number:08x}", cores, rig
        self.host = rig.network.add_host(f"m{number}") if number > 1 else None
        self.address = f"{self.host.ip if self.host else f'{SUBNET}.254'}:{PORT}"
        self.folder = rig.folder / f"node{number}"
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
        size = ["--cpus", len(self.cores), "--resources", json.dumps({f"m{self.number}": 1000})]
        command = [*UPWELL, "node", "--key-file", os.environ["UPWELL_KEY_FILE"], *place, *size, *flags]
        with (self._rig.folder / f"node{self.number}.log").open("ab") as log:
            self.process = self.spawn(cgroups.inside(self._cgroups, command), stdout=log, stderr=log)

    def signal(self, which: signal.Signals) -> None:
        """To the node and its workers, as the loss or the pause of a machine would."""
        node = psutil.Process(self.process.pid)
        send([node, *node.children(recursive=True)], which)

    def kill(self) -> None:
        self.signal(signal.SIGKILL)
        self._rig.living.remove(self)


class Rig:
    def __init__(self, folder: Path, cleanup: contextlib.ExitStack, founders_flags: list[str]) -> None:
        self.folder, self.cleanup, self._founders_flags = folder, cleanup, founders_flags
        self.network = Network()
        self.living: list[Machine] = []
        self.figures: dict[str, object] = {}
        self.misses: list[str] = []
        (key := folder / "cluster.key").touch(0o600)
        key.write_text(os.urandom(32).hex())
        os.environ.update(UPWELL_HOME=str(folder), UPWELL_KEY_FILE=str(key))

    def machines(self, count: int) -> list[Machine]:
        """They have up to four cores each, and are not started."""
        cores = sorted(os.sched_getaffinity(0))
        each = min(4, len(cores) // count)
        return [Machine(self, index + 1, cores[index * each :][:each]) for index in range(count)]

    def start(self, machines: list[Machine], store_bytes: int | None = 2 * GB) -> list[Machine]:
        """Starts their nodes, and connects this process once every shard has its copies."""
        store = ["--store-bytes", store_bytes] if store_bytes else []
        machines[0].start(*store, *self._founders_flags)
        for machine in machines[1:]:
            machine.start(*store, "--join", machines[0].address)
        self.living += machines
        backups = min(2, len(machines) - 1)
        until(lambda: sum(len(shard["backups"]) >= backups for shard in self.status()["shards"]) == len(machines), 60)
        upwell.init(address=machines[0].address, namespace="envelope")
        return machines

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
