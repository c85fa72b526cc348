"""Nodes that have disks of their own, which are lost when they die."""

import os
import re
import subprocess
import sys
from pathlib import Path

import psutil

from chaos.ordinary.cluster import Cluster, until

OWN_DISK = Path("/mnt")
NODES = 4


class Machines(Cluster):
    """Each has `OWN_DISK` and a temporary folder. The first has no cores, and shares /dev/shm with the driver."""

    def _found(self) -> str:
        self._folder.mkdir()
        self._nodes: dict[int, subprocess.Popen] = {}
        os.environ["UPWELL_KEY_FILE"] = str(self._folder / "key")
        self._start(1, "--cpus", 0)
        log = self._folder / "1.log"
        self.address = until(lambda: re.search(r"Address: (\S+)", log.read_text()), "no cluster was founded")[1]
        self._make_whole()
        return self.address

    def _start(self, number: int, *flags: object) -> None:
        disks = f"{OWN_DISK} /media" + " /dev/shm" * (number > 1)
        mount = f'for disk in {disks}; do mount -t tmpfs own $disk || exit; done; TMPDIR=/media exec "$@"'
        words = ["unshare", "--mount", "sh", "-c", mount, "sh"]
        words += [sys.executable, "-m", "upwell", "node", "--dir", self._folder / str(number), *flags]
        words += ["--id", f"{number:08x}", "--machine", f"m{number}", "--listen", f"127.0.0.1:{7732 + number}"]
        words += ["--key-file", self._folder / "key", "--store-bytes", 1 << 30]
        with (self._folder / f"{number}.log").open("a") as log:
            self._nodes[number] = subprocess.Popen(list(map(str, words)), stdout=log, stderr=log)

    def _start_dead_nodes(self) -> None:
        for number in range(2, NODES + 1):
            if number not in self._nodes or self._nodes[number].poll() is not None:
                self._start(number, "--cpus", self._cpus, "--join", self.address)
        until(lambda: len(self._status()["nodes"]) == NODES, "a node did not join")

    def _where(self) -> list[str]:
        return ["--address", self.address]

    def _pids(self) -> dict[str, int]:
        return {f"{number:08x}": process.pid for number, process in self._nodes.items()}

    def _workers_of(self, node: psutil.Process) -> list[psutil.Process]:
        """Their children are left for the engine to end, as after a crash."""
        return [worker for template in node.children() for worker in template.children()]
