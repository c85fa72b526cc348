"""A cluster whose machines are network namespaces on one bridge, each with its link capped both ways."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from typing import NamedTuple

import psutil

from chaos.testbed.network import Host, Network

UPWELL = [sys.executable, "-m", "upwell"]
FIRST_PORT, FIRST_HTTP_PORT = 7733, 8733
STORE_BYTES = 1 << 30
START_LIMIT_S = 60


class Link(NamedTuple):
    mbit_s: int
    queue_ms: int


class Node(NamedTuple):
    host: Host
    slot: int
    process: subprocess.Popen
    log: Path


class Rig(contextlib.ExitStack):
    """Every node has one CPU. `cores` are dealt out to them in turn."""

    def __init__(self, network: Network, nodes_each: int, folder: Path, cores: list[int] | None = None) -> None:
        super().__init__()
        self._network, self.hosts, self.address = network, network.hosts, f"{network.hosts[0].ip}:{FIRST_PORT}"
        self._nodes_each, self._folder, self._cores = nodes_each, folder, cores
        self._key = folder / "key"
        self._environment = {**os.environ, "UPWELL_KEY_FILE": str(self._key), "UPWELL_HOME": str(folder)}
        self.nodes: list[Node] = []

    def start(self, link: Link | None) -> None:
        """The links are capped once every shard has its copies."""
        self._key.touch(0o600)
        self._key.write_text(os.urandom(32).hex())
        self.callback(self._stop)
        for host in self.hosts:
            for slot in range(self._nodes_each):
                self.nodes.append(self._start_node(host, slot))
        deadline_s = time.monotonic() + START_LIMIT_S
        while not self._is_whole():
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"the cluster did not start: see the logs in {self._folder}")
            time.sleep(0.2)
        self._dropped_at_start = self._dropped_copies()
        if link:
            self.enter_context(self._network.congested(self.hosts, *link))

    def run(self, module: str, *flags: str, limit_s: float) -> dict:
        """Runs a driver on the first machine, and returns the JSON that it prints last."""
        command = self.hosts[0].command(sys.executable, "-m", module, f"--address={self.address}", *flags)
        try:
            done = subprocess.run(command, env=self._environment, capture_output=True, text=True, timeout=limit_s)
        except subprocess.TimeoutExpired:
            return {"right": False, "problems": ["it did not end"]}
        if not done.stdout:
            return {"right": False, "problems": [done.stderr[-2000:]]}
        warnings = sorted({line for line in done.stderr.splitlines() if "warning" in line.lower()})
        return {**json.loads(done.stdout.splitlines()[-1]), "warnings": warnings}

    def false_deaths(self) -> int:
        """Only a node that was alive can have heard of its own death."""
        return sum(node.log.read_text().count("was declared dead") for node in self.nodes)

    def evictions(self) -> int:
        """Living copies that their shards have dropped. A real death reshuffles some too."""
        return sum(count - self._dropped_at_start[log] for log, count in self._dropped_copies().items())

    def threads(self) -> int:
        count = 0
        for process in _families([node.process.pid for node in self.nodes]):
            with contextlib.suppress(psutil.NoSuchProcess):
                count += process.num_threads()
        return count

    def sent_bytes(self) -> int:
        """A machine's sending is the receiving of its port on the bridge."""
        ports = psutil.net_io_counters(pernic=True)
        return sum(ports[host.name].bytes_recv for host in self.hosts)

    def metric(self, name: str) -> dict[Path, int]:
        """Of each node that is running, by its log."""
        opener, values = urllib.request.build_opener(urllib.request.ProxyHandler({})), {}
        for host, slot, process, log in self.nodes:
            if process.poll() is None:
                page = opener.open(f"http://{host.ip}:{FIRST_HTTP_PORT + slot}/metrics", timeout=START_LIMIT_S).read()
                lines = (line for line in page.decode().splitlines() if line.startswith(f"upwell_{name} "))
                values[log] = sum(int(line.split()[-1]) for line in lines)
        return values

    def _stop(self) -> None:
        """The next rig needs their ports."""
        kill([node.process.pid for node in self.nodes])
        for node in self.nodes:
            node.process.wait()

    def _dropped_copies(self) -> dict[Path, int]:
        return self.metric("copies_dropped_total")

    def _start_node(self, host: Host, slot: int) -> Node:
        number = len(self.nodes)
        pinning = ["taskset", "--cpu-list", self._cores[number % len(self._cores)]] if self._cores else []
        flags = [
            *("--cpus=1", f"--dir={self._folder / str(number)}", f"--store-bytes={STORE_BYTES}"),
            *(f"--machine={host.name}", f"--key-file={self._key}"),
            *(f"--listen={host.ip}:{FIRST_PORT + slot}", f"--http={host.ip}:{FIRST_HTTP_PORT + slot}"),
            *([f"--join={self.address}"] if number else []),
        ]
        log = self._folder / f"{number}.log"
        with log.open("w") as output:
            process = subprocess.Popen(host.command(*pinning, *UPWELL, "node", *flags), stdout=output, stderr=output)
        return Node(host, slot, process, log)

    def _is_whole(self) -> bool:
        command = [*UPWELL, "status", "--json", f"--address={self.address}"]
        answer = subprocess.run(command, env=self._environment, capture_output=True).stdout
        shards = json.loads(answer)["shards"] if answer else []
        at_home = [shard for shard in shards if shard["primary"] == shard["home"]]
        return sum(len(shard["backups"]) == 2 and not shard["learners"] for shard in at_home) == len(self.nodes)


def _families(pids: list[int]) -> list[psutil.Process]:
    """The nodes first, and then their workers."""
    roots, workers = [], []
    for pid in pids:
        with contextlib.suppress(psutil.NoSuchProcess):
            roots.append(psutil.Process(pid))
            workers += roots[-1].children(recursive=True)
    return roots + workers


def kill(pids: list[int]) -> None:
    for process in _families(pids):
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal.SIGKILL)


if __name__ == "__main__":
    kill(list(map(int, sys.argv[1:])))
