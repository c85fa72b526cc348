"""The one-node cluster that `init()` starts when it is given no address."""

from __future__ import annotations

import codecs
import contextlib
import json
import os
import signal
import subprocess
import sys
import threading
from typing import IO

_STOP_TIMEOUT_S = 2
_READ_BYTES = 64 << 10


class EmbeddedNode:
    """It watches this process, and so ends with it even if `stop` is never called."""

    def __init__(
        self, cpus: float | None, gpus: float | None, resources: dict[str, float] | None, store_bytes: float | None
    ) -> None:
        flags = {
            "--socket": f"upwell-{os.getpid()}-{os.urandom(8).hex()}",
            "--die-with": os.getpid(),
            "--cpus": None if cpus is None else f"{cpus:g}",
            "--gpus": None if gpus is None else f"{gpus:g}",
            "--resources": json.dumps({name: float(n) for name, n in resources.items()}) if resources else None,
            "--store-bytes": None if store_bytes is None else int(store_bytes),
        }
        command = [sys.executable, "-m", "upwell", "node", "--embedded"]
        command += [str(word) for flag in flags.items() if flag[1] is not None for word in flag]
        # In a session of its own, so that Ctrl-C interrupts the script and leaves the cluster to it.
        self._node = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, bufsize=0, start_new_session=True
        )
        self._relay: threading.Thread | None = None

    def await_address(self, log_to_driver: bool) -> str:
        """It is the node's first line. All that follows was written by workers' C code and subprocesses."""
        assert self._node.stdout is not None
        address = self._node.stdout.readline().decode().strip()
        self._relay = threading.Thread(
            target=_relay, args=(self._node.stdout, log_to_driver), name="upwell-output", daemon=True
        )
        self._relay.start()
        if not address:
            raise RuntimeError(f"The embedded node exited with status {self._node.wait()}. It said why on stderr.")
        return address

    def stop(self) -> None:
        self._node.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._node.wait(_STOP_TIMEOUT_S)
        if self._node.returncode is None:
            os.killpg(self._node.pid, signal.SIGKILL)
            self._node.wait()
        if self._relay:
            self._relay.join(_STOP_TIMEOUT_S)  # A daemon that a task started may keep the pipe open.


def _relay(pipe: IO[bytes], shown: bool) -> None:
    decoder = codecs.getincrementaldecoder("utf-8")("replace")
    with pipe:
        while data := pipe.read(_READ_BYTES):
            if shown:
                with contextlib.suppress(OSError, ValueError):  # The script may have closed it.
                    sys.stdout.write(decoder.decode(data))
                    sys.stdout.flush()
