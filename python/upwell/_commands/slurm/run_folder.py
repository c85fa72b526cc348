"""The folder of `upwell slurm --resume`."""

from __future__ import annotations

import contextlib
import fcntl
import json
import os
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Any

from upwell._commands.slurm import LaunchError

MIN_NODES = 3
"""So that the number of copies need not follow that of the machines."""


class Run:
    """`run.json` is there once a cluster has been founded, and gains the job's status at its end."""

    def __init__(self, folder: str) -> None:
        self.folder = Path(folder).absolute()
        self.key, self.nodes = self.folder / "cluster.key", self.folder / "nodes"
        self.endpoints = self.nodes / "endpoints"

    def facts(self) -> dict[str, Any]:
        with contextlib.suppress(FileNotFoundError):
            return dict(json.loads((self.folder / "run.json").read_text()))
        return {}

    def note(self, **facts: Any) -> None:
        with self.replacing("run.json") as file:
            file.write(json.dumps(self.facts() | facts).encode())

    @contextlib.contextmanager
    def replacing(self, name: str) -> Iterator[IO[bytes]]:
        """Unless this raises, the whole file is on the disk."""
        draft = self.folder / f"{name}.draft"
        with open(draft, "wb") as file:
            yield file
            file.flush()
            os.fsync(file.fileno())
        draft.replace(self.folder / name)
        descriptor = os.open(self.folder, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)

    def slots(self, machines: int) -> list[int]:
        """The numbers of the nodes to start. Those of a larger allocation are there until they have been drained."""
        earlier = (int(it.name) for it in self.nodes.glob("*") if it.name.isdigit())
        return sorted({*range(max(machines, MIN_NODES)), *earlier})

    @contextlib.contextmanager
    def locked(self) -> Iterator[None]:
        self.folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        if not (self.folder / "lock").exists() and any(self.folder.iterdir()):
            raise LaunchError(f"{self.folder} holds other files; give --resume a folder of its own")
        with open(self.folder / "lock", "a") as lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise LaunchError(f"another allocation is running the job in {self.folder}") from None
            yield

    def remove_cluster(self) -> None:
        shutil.rmtree(self.nodes, ignore_errors=True)
        for name in "cluster.key", "address":
            (self.folder / name).unlink(missing_ok=True)
