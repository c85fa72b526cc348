"""The processes: nodes, started and asked only through the `upwell` command, and clients."""

import contextlib
import itertools
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import psutil

from chaos import record
from chaos.testbed import cgroups
from chaos.testbed.disk import Disk
from chaos.testbed.network import Host, Network

SCRATCH = Path("/run/chaos")
KEY_FILE = SCRATCH / "cluster.key"
UPWELL = [sys.executable, "-m", "upwell"]
PORT = 7733
# Seven nodes, so two machines have two each, and two nodes are not voters.
NODES, MACHINES, VOTERS, COPIES = 7, 5, 5, 3
# Small enough that values spill to disk.
STORE_BYTES = 128 << 20
# What placement groups are made of. Those of clients that were killed may stay to the end, so there is plenty.
RESOURCES = '{"desk": 1000}'
# Longer than any run, so that nothing that is read by ID has a right to have expired.
RETENTION_S = 30 * 24 * 3600


def _spawn(command: list[str], log: Path) -> subprocess.Popen:
    with log.open("ab") as output:
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output)


def send(processes: list[psutil.Process], which: signal.Signals) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(which)


class Node:
    def __init__(self, number: int, cpus: int, network: Network, folder: Path, notes: record.Writer) -> None:
        self.id = f"{number + 1:08x}"
        self.name = f"node{number + 1}"
        self.machine = f"machine{number % MACHINES + 1}"
        self.host = network.add_host(self.name)
        self.disk = Disk(SCRATCH / self.name)
        # A node may stop when its disk fails or it is asked to, but for no other reason.
        self.may_stop = False
        self.cgroups: list[Path] = []
        self._cpus, self._log, self._notes = cpus, folder / f"{self.name}.log", notes
        self._process: subprocess.Popen | None = None

    def __repr__(self) -> str:
        return self.name

    def start(self, *flags) -> None:
        if self.running():
            return
        place = ["--id", self.id, "--machine", self.machine, "--listen", f"{self.host.ip}:{PORT}"]
        size = ["--cpus", self._cpus, "--store-bytes", STORE_BYTES, "--resources", RESOURCES]
        command = [*UPWELL, "node", "--dir", self.disk.folder, "--key-file", KEY_FILE, *place, *size, *flags]
        self._process = _spawn(cgroups.inside(self.cgroups, self.host.command(*command)), self._log)
        self._notes.note("started", node=self.name)

    def running(self) -> bool:
        if self._process and self._process.poll() is not None:
            crashed = self._process.returncode < 0 and self._process.returncode != -signal.SIGTERM
            what = "node-stopped" if self.may_stop and not crashed else "node-died"
            self._notes.note(what, node=self.name, status=self._process.returncode, log=self.last_words(3))
            self._process = None
        return self._process is not None

    @property
    def pid(self) -> int:
        return self._process.pid

    def last_words(self, lines: int) -> list[str]:
        return self._log.read_text(errors="replace").splitlines()[-lines:]

    def family(self) -> list[psutil.Process]:
        """The node first, then its workers' template, then its workers."""
        with contextlib.suppress(psutil.NoSuchProcess):
            if self.running():
                root = psutil.Process(self.pid)
                return [root, *root.children(recursive=True)]
        return []

    def is_frozen(self) -> bool:
        return self.running() and psutil.Process(self.pid).status() == psutil.STATUS_STOPPED

    def lose_shared_memory(self) -> None:
        """What it finds there would tell it that its machine has not restarted."""
        for path in Path("/dev/shm").glob(f"upwell-*/*-{self.id}"):
            path.unlink()

    def reap(self) -> None:
        """After a signal that ends it."""
        if self._process:
            self._process.wait()
            self._process = None


class Client:
    """A place where one driver after another runs."""

    def __init__(self, name: str, host: Host, cluster: "Cluster", *flags: str) -> None:
        self.host, self._cluster, self._flags = host, cluster, flags
        self._names = (f"{name}-{life}" for life in itertools.count())

    def start(self) -> None:
        self.name, cluster = next(self._names), self._cluster
        flags = ["--name", self.name, "--seed", cluster.seed, "--seconds", "inf", *self._flags]
        self.process = _spawn(self.host.command(*cluster.driver("client"), *flags), cluster.folder / f"{self.name}.log")

    def kill(self) -> None:
        self.check_alive()
        self.process.kill()
        self.process.wait()

    def check_alive(self) -> None:
        if self.process.poll() is not None:
            self._cluster.notes.note("client-died", client=self.name, status=self.process.returncode)
            self.start()

    def complete_until(self) -> float:
        path = self._cluster.folder / f"{self.name}.progress"
        return float(path.read_text()) if path.exists() else 0.0


class Cluster:
    def __init__(self, folder: Path, seed: int, cpus: int, durability: str, all_ahead: bool) -> None:
        self.folder, self.seed, self.durability = folder, seed, durability
        self.notes = record.Writer(folder, record.FAULTS)
        self.network = Network()
        self.nodes = [Node(number, cpus, self.network, folder, self.notes) for number in range(NODES)]
        self.address = ",".join(f"{node.host.ip}:{PORT}" for node in self.nodes)
        # Two share a node's host, and so its memory. Two have only TCP.
        hosts = [self.nodes[1].host, self.nodes[-1].host, self.network.add_host("far1"), self.network.add_host("far2")]
        flags = ["--run-ahead"] * all_ahead
        self.clients = [Client(f"c{number + 1}", host, self, *flags) for number, host in enumerate(hosts)]
        # It shares its node with another program, which must see nothing of it unsaved.
        self.clients.append(Client("ahead", hosts[0], self, "--run-ahead", "--threads=1"))
        self.last_status: dict = {"nodes": [], "shards": []}
        KEY_FILE.touch(0o600)
        KEY_FILE.write_text(os.urandom(32).hex())
        os.environ.update(UPWELL_HOME=str(SCRATCH), UPWELL_KEY_FILE=str(KEY_FILE), OMP_NUM_THREADS="1")
        os.environ.update(RUST_BACKTRACE="1", PYTHONFAULTHANDLER="1")

    def found(self) -> None:
        self.nodes[0].start("--retention-s", RETENTION_S, "--durability", self.durability)
        self.start(self.nodes[1:])

    def driver(self, verb: str) -> list:
        return [sys.executable, "-m", "chaos", verb, "--address", self.address, "--records", str(self.folder)]

    def start(self, nodes: list[Node]) -> None:
        for node in nodes:
            node.start("--join", self.address)

    def kill(self, nodes: list[Node]) -> None:
        """All at once, and nodes before their workers, so that no node sees its workers die."""
        families = [node.family() for node in nodes]
        send([process for family in families for process in family[:1]], signal.SIGKILL)
        for node in nodes:
            node.reap()
        workers = [process for family in families for process in family[1:]]
        send(workers, signal.SIGKILL)
        psutil.wait_procs(workers, timeout=10)

    def status(self) -> dict | None:
        asked = subprocess.run([*UPWELL, "status", "--json", "--address", self.address], capture_output=True)
        if asked.returncode != 0:
            return None
        status = json.loads(asked.stdout)
        if status["shards"]:
            self.last_status = status
        return status

    def is_whole(self) -> bool:
        """Every node works, every role is filled, and every shard has all its copies."""
        status = self.status() or {"nodes": [], "shards": []}
        roles = [role for node in status["nodes"] if node["alive"] for role in node["roles"]]
        full = [shard for shard in status["shards"] if shard["ready"] and len(shard["backups"]) >= COPIES - 1]
        return len(full) == NODES and roles.count("voter") == VOTERS and {"leader", "global-scheduler"} <= set(roles)
