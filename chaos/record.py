"""The record: one append-only file of JSON lines for each client, each worker that runs a rollout, and the faults.

An operation is two lines with the same `op`. The first `is` "invoke", and is written before anything is sent. The
second `is` "ok", "fail" (a definite answer that is an error) or "unknown". Other lines are notes, with no `op`.
"""

import itertools
import json
import os
import time
from collections.abc import Iterator
from pathlib import Path

FAULTS = "faults"
SUFFIX = ".jsonl"
# A file by which a fault asks a worker to choose its moment, and its name while that worker acts on it.
CUE, TAKEN_CUE = "cue", "cue.taken"


class Writer:
    """Safe to share between threads. Each line is one unbuffered write, so it survives the death of the process."""

    def __init__(self, folder: Path, name: str) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._file = os.open(folder / f"{name}{SUFFIX}", os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND, 0o644)
        self.folder = folder.absolute()
        self._numbers = itertools.count()
        self._open_since: dict[int, float] = {}

    def note(self, what: str, **fields) -> None:
        line = json.dumps({"t": round(time.time(), 4), "is": what, **fields}, separators=(",", ":"))
        os.write(self._file, f"{line}\n".encode())

    def invoke(self, function: str, **fields) -> int:
        op = next(self._numbers)
        self._open_since[op] = time.time()
        self.note("invoke", op=op, f=function, **fields)
        return op

    def complete(self, op: int, outcome: str, **fields) -> None:
        self.note(outcome, op=op, **fields)
        del self._open_since[op]

    def complete_until(self) -> float:
        """A time such that every operation invoked before it is complete."""
        return min([time.time(), *self._open_since.copy().values()])


def read(path: Path) -> Iterator[dict]:
    with path.open() as lines:
        # A writer that was killed may have left half a line.
        yield from (json.loads(line) for line in lines if line.endswith("\n"))


def read_settled(path: Path) -> list[dict]:
    """As `read`. But if a client ran ahead and was killed, its last submissions are "provisional" in place of "ok".

    Those that it made before it wrote an ID down still count, and so do all up to one whose result it has read.
    """
    lines = list(read(path))
    if not any(line.get("runs_ahead") for line in lines) or any(line["is"] == "end" for line in lines):
        return lines
    asked = {line["op"]: line | {"at": at} for at, line in enumerate(lines) if line["is"] == "invoke"}
    submissions = {it["name"]: it for it in asked.values() if it["f"] == "submit"}
    answered = [asked[line["op"]] for line in lines if line["is"] in ("ok", "fail")]
    were_read = [submissions[it["name"]] for it in answered if it["f"] == "read" and it["name"] in submissions]
    vouchers = {it["op"]: it["at"] for it in were_read + [it for it in answered if it["f"] == "publish"]}
    for line in lines[max(vouchers.values(), default=0) :]:
        if line["is"] == "ok" and asked[line["op"]]["f"] == "submit" and line["op"] not in vouchers:
            line["is"] = "provisional"
    return lines
