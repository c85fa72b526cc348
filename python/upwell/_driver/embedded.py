"""The one-node cluster that `init()` starts when it is given no address."""

from __future__ import annotations

import contextlib
import json
import os
import signal
import subprocess
from typing import NamedTuple

from upwell import _launch
from upwell._core import node_labels
from upwell._remote import option_parsing

_STOP_TIMEOUT_S = 35
"""The node waits up to 30 s for its actors' `__ray_shutdown__` and `__del__`."""


class Size(NamedTuple):
    """What a node has, by `init()`'s names. None stands for the machine's."""

    num_cpus: float | None = None
    num_gpus: float | None = None
    resources: dict[str, float] | None = None
    object_store_memory: float | None = None
    labels: dict[str, str] | None = None
    memory: float | None = None

    def check(self) -> None:
        for name in "num_cpus", "num_gpus", "object_store_memory", "memory":
            option_parsing.check_amount(name, getattr(self, name) or 0)
        option_parsing.check_resources("resources", self.resources or {})
        node_labels.check("labels", self.labels or {})

    def node_command(self, *more: str) -> list[str]:
        """Starts such a node, which ends when this process does."""
        resources = (self.resources or {}) | ({} if self.memory is None else {"memory": self.memory})
        flags = {
            "--die-with": os.getpid(),
            "--cpus": None if self.num_cpus is None else float(self.num_cpus),
            "--gpus": None if self.num_gpus is None else float(self.num_gpus),
            "--resources": json.dumps({name: float(n) for name, n in resources.items()}) if resources else None,
            "--store-bytes": None if self.object_store_memory is None else int(self.object_store_memory),
            "--labels": json.dumps(self.labels) if self.labels else None,
        }
        words = [str(word) for flag in flags.items() if flag[1] is not None for word in flag]
        return _launch.command("upwell", "node", *words, *more)


class EmbeddedNode:
    """It watches this process, and so ends with it even if `stop` is never called."""

    def __init__(self, size: Size) -> None:
        command = size.node_command("--embedded")
        # It makes itself a process group, but must stay in this session, or its workers would not give way to us.
        self._node = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, bufsize=0)

    def await_address(self) -> str:
        """It is all that the node prints."""
        assert self._node.stdout is not None
        address: str = self._node.stdout.readline().decode().strip()
        if not address:
            raise RuntimeError(f"The embedded node exited with status {self._node.wait()}. It said why on stderr.")
        return address

    def stop(self) -> None:
        self._node.terminate()
        try:
            with contextlib.suppress(subprocess.TimeoutExpired):
                self._node.wait(_STOP_TIMEOUT_S)
        finally:  # Ctrl-C cuts the wait short.
            if self._node.returncode is None:
                os.killpg(self._node.pid, signal.SIGKILL)
                self._node.wait()
            if self._node.stdout:
                self._node.stdout.close()
