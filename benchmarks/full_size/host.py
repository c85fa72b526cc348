"""What is done on each host: its nodes are started, frozen and stopped."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Collection
from dataclasses import dataclass
from pathlib import Path

import psutil

FIRST_PORT = 7733
RAY_PORT = 6379
RAY_STORE_BYTES = 1 << 30
# Two of Ray's nodes that start together on one host pick the same sockets.
RAY_START_GAP_S = 6
SEED_HOSTS = 5
RACKS = 40


@dataclass(frozen=True)
class Host:
    engine: str
    names: list[str]
    index: int
    dir: Path
    nodes_each: int
    cpus_each: int = 1
    # Flags for the node that founds an Upwell cluster.
    founding: tuple[str, ...] = ()

    @property
    def nodes(self) -> int:
        return self.nodes_each * len(self.names)

    @property
    def address(self) -> str:
        """The cluster's."""
        if self.engine == "ray":
            return f"{self.ip(0)}:{RAY_PORT}"
        return ",".join(f"{self.ip(index)}:{FIRST_PORT}" for index in range(min(SEED_HOSTS, len(self.names))))

    @property
    def own_address(self) -> str:
        return f"{self.ip(self.index)}:{FIRST_PORT}"

    @property
    def own_nodes(self) -> str:
        return ",".join(f"{self.ip(self.index)}:{FIRST_PORT + slot}" for slot in range(self.nodes_each))

    def up(self) -> None:
        """Starts the nodes that are not running, on as many of the host's cores. Any others are left to the driver."""
        self.dir.mkdir(parents=True, exist_ok=True)
        cores = sorted(os.sched_getaffinity(0))
        if self.engine == "ray" and self.index == 0:
            head = ["--head", f"--port={RAY_PORT}", "--num-cpus=0", "--include-dashboard=false"]
            self._start("head", self._ray_command(self.nodes_each, *head), cores[self.nodes_each :] or cores)
        for slot in range(self.nodes_each):
            if self.engine == "ray":
                time.sleep(RAY_START_GAP_S)
                command = self._ray_command(slot, f"--address={self.address}", "--num-cpus=1")
            else:
                command = self._upwell_command(slot)
            self._start(f"node-{slot}", command, cores[: self.nodes_each])

    def signal_all(self, number: signal.Signals, at_s: float = 0, slots: Collection[int] = ()) -> None:
        """The nodes first, and then their workers. If only those in `slots` are meant, their workers are killed."""
        files = [self.dir / f"node-{slot}.pid" for slot in slots] or self.dir.glob("*.pid")
        roots = [root for file in files if (root := _running(file))]
        time.sleep(max(0, at_s - time.time()))
        workers = []
        for root in roots:
            with contextlib.suppress(psutil.NoSuchProcess):
                root.suspend()  # Finding its workers takes a while on a busy host.
        for root in roots:
            with contextlib.suppress(psutil.NoSuchProcess):
                workers += root.children(recursive=True)
        for process in roots + workers:
            # A frozen worker would keep its locks on files from the host's other nodes.
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal.SIGKILL if slots and process not in roots else number)

    def nodes_down(self) -> int:
        return sum(not _running(file) for file in self.dir.glob("node-*.pid"))

    def nodes_cpu_s(self) -> dict[str, float]:
        """Of those that are running, workers aside."""
        used = {}
        for file in sorted(self.dir.glob("node-*.pid")):
            with contextlib.suppress(psutil.NoSuchProcess):
                if node := _running(file):
                    used[file.stem] = round(sum(node.cpu_times()[:2]), 2)
        return used

    def ip(self, index: int) -> str:
        return socket.gethostbyname(self.names[index])

    def _upwell_command(self, slot: int) -> list[str]:
        folder = self.dir / f"node-{slot}"
        founds = self.index == slot == 0 and not folder.exists()
        return [
            *(sys.executable, "-m", "upwell", "node", f"--cpus={self.cpus_each}", f"--dir={folder}"),
            f"--listen={self.ip(self.index)}:{FIRST_PORT + slot}",
            f"--key-file={os.environ['UPWELL_KEY_FILE']}",
            f"--machine={self.names[self.index]}",
            f"--rack=rack-{self.index % RACKS}",
            f"--store-bytes={psutil.virtual_memory().total // (4 * self.nodes_each)}",
            *(["--found", *self.founding] if founds else [f"--join={self.address}"]),
        ]

    def _ray_command(self, slot: int, *flags: str) -> list[str]:
        first_port = 10_002 + 2_000 * slot
        return [
            *(sys.executable, "-m", "ray.scripts.scripts", "start", "--block", "--disable-usage-stats", *flags),
            f"--node-ip-address={self.ip(self.index)}",
            f"--object-store-memory={RAY_STORE_BYTES * self.cpus_each}",
            f"--min-worker-port={first_port}",
            f"--max-worker-port={first_port + 1_999}",
            "--dashboard-agent-listen-port=0",
        ]

    def _start(self, name: str, command: list[str], cores: list[int]) -> None:
        pid_file = self.dir / f"{name}.pid"
        if pid_file.exists() and _running(pid_file):
            return
        with open(self.dir / f"{name}.log", "ab") as log:
            process = subprocess.Popen(
                ["taskset", "--cpu-list", ",".join(map(str, cores)), *command],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        pid_file.write_text(f"{process.pid} {_age_at_start(psutil.Process(process.pid))}")


def _age_at_start(process: psutil.Process) -> int:
    """The system's, which tells a process from a later one with the same ID."""
    return round(process.create_time() - psutil.boot_time())


def _running(pid_file: Path) -> psutil.Process | None:
    with contextlib.suppress(psutil.NoSuchProcess, ValueError):  # a loss of power may have emptied the file
        pid, started_s = map(int, pid_file.read_text().split())
        process = psutil.Process(pid)
        if abs(_age_at_start(process) - started_s) <= 1 and process.status() != psutil.STATUS_ZOMBIE:
            return process
    return None
