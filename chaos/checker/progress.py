"""P4, and that faults cost only time: every operation is answered, and nothing crashes."""

import re
from collections.abc import Iterator
from pathlib import Path

from chaos import record
from chaos.checker.history import History, Violation

PANIC = re.compile(r"panicked at|PanicException|Fatal Python error|stack overflow|memory allocation of \d+ bytes")
# So that a run in which nothing happened cannot pass.
REQUIRED_KINDS = {"seeded", "unseeded", "put", "tree", "call", "rollout", "history"}
# What the test bed's notes mean.
TROUBLES = {
    "stuck": ("progress", "no recovery after the faults had stopped"),
    "stalled": ("progress", "no way round a broken link"),
    "node-died": ("robustness", "a node ended by itself"),
    "client-died": ("robustness", "a client ended by itself"),
}


def check(history: History) -> Iterator[Violation]:
    # A client that was killed has no such note, and owes no answers.
    ended = {client for client, notes in history.notes.items() if any(note["is"] == "end" for note in notes)}
    for op in history.ops:
        if op.outcome == "open" and op.client in ended:
            yield Violation("P4", "never answered", str(op))
        elif op.outcome == "unknown":
            # No fault here outlasts a driver's patience, so none has a reason to give up.
            yield Violation("progress", "a driver did not carry on", str(op))
    for client, notes in history.notes.items():
        for note in notes:
            if note["is"] == "crash":
                yield Violation("robustness", "a client's thread crashed", f"{client}: {note['traceback']}")
            elif client == record.FAULTS and note["is"] in TROUBLES:
                yield Violation(*TROUBLES[note["is"]], _in_brief(note))
    done = {op.asked["kind"] for name, op in history.submissions.items() if history.values(name)}
    if missing := REQUIRED_KINDS - done:
        yield Violation("progress", "too little was done to judge", f"no result of kind {sorted(missing)}")


def _in_brief(note: dict) -> str:
    """The cluster's whole status is in the record. Printed, it would push all else out of a log's tail."""
    fields = {name: value for name, value in note.items() if name not in ("status", "diagnosis")}
    return "\n  ".join([str(fields), *note["diagnosis"]]) if "diagnosis" in note else str(note)


def check_logs(folder: Path) -> Iterator[Violation]:
    for path in sorted(folder.rglob("*.log")):
        lines = path.read_text(errors="replace").splitlines()
        for index, line in enumerate(lines):
            if PANIC.search(line):
                yield Violation("robustness", "a panic", f"{path.name}: {' '.join(lines[index : index + 2])}")
