"""This machine's node."""

from __future__ import annotations

import contextlib
import os
import signal
import subprocess
import tempfile
from collections.abc import Iterator

from upwell import _launch
from upwell._commands.slurm import LaunchError, Options, signals

UPWELL = _launch.command("upwell")
GATHER = "--gather"
"""A node that is started with this waits for `Node.introduce`."""


class Node:
    def __init__(self, folder: str, first: list[str], lasting: list[str], machine: str) -> None:
        """`first` has the flags for its first start alone."""
        self._lasting = [f"--dir={folder}", f"--machine={machine}", f"--die-with={os.getpid()}", *lasting]
        self._join = [flag for flag in first if flag.startswith("--join=")]
        self._is_leaving = False
        self._listen: list[str] = []
        self._start(*first)

    def _start(self, *flags: str) -> None:
        with signals.blocked(signals.ALL):
            self._process = subprocess.Popen(
                [*UPWELL, "node", *self._lasting, *flags],
                preexec_fn=signals.shield_node,
                stdin=subprocess.PIPE if GATHER in flags else subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                text=True,
            )
        if endpoint := self._await_word("listens on"):
            self._listen = [f"--listen={endpoint}"]

    def endpoint(self) -> str:
        if not self._listen:
            raise LaunchError("a node could not start")
        return self._listen[0].partition("=")[2]

    def introduce(self, address: str) -> None:
        assert self._process.stdin
        with contextlib.suppress(BrokenPipeError), self._process.stdin as pipe:
            print(address, file=pipe)

    def founded_address(self) -> str:
        if address := self._await_word("Address:"):
            return address
        raise LaunchError("the first node could not start")

    def _await_word(self, label: str) -> str | None:
        """The one after the next such label that the node prints, unless it ends first."""
        for line in self._process.stdout or ():
            if words := line.partition(label)[2].split():
                return words[0].rstrip(",")
        return None

    def keep_running(self, address: str | None) -> bool:
        """Starts it again if it has died. False once it has left in good order, or if it never could start."""
        if self._process.poll() is None:
            return True
        cannot_start = not self._listen and self._process.returncode != -signal.SIGKILL
        if self._process.returncode == 0 or self._is_leaving or cannot_start:
            return False
        self._join = [f"--join={address}"] if address else self._join
        self._start(*self._join, *self._listen)
        return True

    def drain(self) -> None:
        self._is_leaving = True
        self._process.send_signal(signals.DRAIN)

    def cut_off(self) -> None:
        """For a signal's handler, which must not wait."""
        self._is_leaving = True
        self._process.kill()

    def kill(self) -> None:
        self.cut_off()
        self._process.wait()


@contextlib.contextmanager
def running_node(options: Options, first: list[str], *lasting: str) -> Iterator[Node]:
    """Afterwards the node is gone, and so is its data."""
    with tempfile.TemporaryDirectory(prefix="upwell-", dir=options.scratch) as folder:
        node = Node(folder, first, [*options.lasting_flags(), *lasting], os.environ["SLURMD_NODENAME"])
        try:
            yield node
        finally:
            node.kill()
