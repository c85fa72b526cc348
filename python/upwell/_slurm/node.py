"""This machine's node."""

from __future__ import annotations

import contextlib
import os
import signal
import subprocess
import tempfile
from collections.abc import Iterator

from upwell import _launch
from upwell._slurm import LaunchError

UPWELL = _launch.command("upwell")


class Node:
    def __init__(self, flags: list[str]) -> None:
        own = [f"--machine={os.environ['SLURMD_NODENAME']}", f"--die-with={os.getpid()}"]
        # Slurm may send SIGTERM to every process, which would crash the workers and have the node leave its script.
        # They inherit this mask instead, and the launcher decides.
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        try:
            self._process = subprocess.Popen(
                [*UPWELL, "node", *own, *flags], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True
            )
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)

    def founded_address(self) -> str:
        for line in self._process.stdout or ():
            if line.startswith("Address: "):
                return line.split()[1]
        raise LaunchError("the first node could not start")

    def is_running(self) -> bool:
        return self._process.poll() is None

    def drain(self) -> None:
        self._process.send_signal(signal.SIGINT)

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()


@contextlib.contextmanager
def running_node(scratch: str | None, *flags: str) -> Iterator[Node]:
    """Afterwards the node is gone, and so is its data."""
    with tempfile.TemporaryDirectory(prefix="upwell-", dir=scratch) as folder:
        node = Node([f"--dir={folder}", *flags])
        try:
            yield node
        finally:
            node.kill()
