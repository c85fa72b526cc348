"""What the processes of a drill tell each other. It is a folder, since it must outlive any of them."""

from __future__ import annotations

import hashlib
import json
import mmap
import os
import pickle
from pathlib import Path
from typing import Any, Literal, NamedTuple


class Entry(NamedTuple):
    what: Literal["seen", "spared", "killed", "exact", "uncompared", "differed"]
    subject: str
    """The name of a function or a class."""
    driver: str
    node: str
    detail: str = ""


class Logbook:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._entries = folder / "entries"

    def write(self, entry: Entry) -> None:
        descriptor = os.open(self._entries, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
        os.write(descriptor, json.dumps(entry).encode() + b"\n")
        os.close(descriptor)

    def entries(self) -> list[Entry]:
        lines = _contents(self._entries).split(b"\n")[:-1]
        return [Entry(*json.loads(line)) for line in lines]

    def claim(self, subject: str, number: int) -> bool:
        """Whether this process is the first to ask for that round of the subject's."""
        try:
            (self._folder / f"round-{hashlib.sha256(subject.encode()).hexdigest()}-{number}").mkdir()
        except FileExistsError:
            return False
        return True

    def leave(self, job: bytes, note: Any) -> None:
        """For the next process of this task or actor."""
        draft = self._folder / f"draft-{os.getpid()}"
        draft.write_bytes(pickle.dumps(note))
        draft.rename(self._note_for(job))

    def read(self, job: bytes) -> Any:
        pickled = _contents(self._note_for(job))
        return pickle.loads(pickled) if pickled else None

    def discard(self, job: bytes) -> None:
        self._note_for(job).unlink(missing_ok=True)

    def _note_for(self, job: bytes) -> Path:
        return self._folder / f"note-{job.hex()}"

    def ask_to_kill(self, node: str) -> None:
        (self._folder / f"kill-{node}").touch()

    def nodes_to_kill(self) -> list[str]:
        return [path.name.removeprefix("kill-") for path in self._folder.glob("kill-*")]

    def note_killed(self, node: str) -> None:
        (self._folder / f"kill-{node}").unlink()


def _contents(path: Path) -> bytes:
    """Mapped, since a worker takes what the kernel counts as read to be its call's, and would checkpoint for that."""
    if not path.exists() or not path.stat().st_size:
        return b""
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as mapped:
        return mapped[:]
