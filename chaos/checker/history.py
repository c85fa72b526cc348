"""The records of a run, joined into operations."""

import hashlib
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from chaos import record


class Violation(NamedTuple):
    promise: str
    rule: str
    evidence: str
    # The known issue that makes this check fail for this program. Any violation without one fails the run.
    open_bug: str | None = None

    def __str__(self) -> str:
        return f"{self.promise}, {self.rule}: {self.evidence}"


@dataclass(slots=True)
class Op:
    client: str
    asked: dict
    answer: dict | None = None

    @property
    def outcome(self) -> str:
        return self.answer["is"] if self.answer else "open"

    def __str__(self) -> str:
        return f"{self.client} asked {self.asked} and got {str(self.answer)[:600]}"


@dataclass
class History:
    ops: list[Op] = field(default_factory=list)
    submissions: dict[str, Op] = field(default_factory=dict)
    # Only those that were answered, with a value or with an error.
    reads: dict[str, list[Op]] = field(default_factory=lambda: defaultdict(list))
    notes: dict[str, list[dict]] = field(default_factory=dict)
    # For each rollout, the replies that any of its attempts was shown, whether or not that attempt lived.
    shown: dict[str, list[dict]] = field(default_factory=lambda: defaultdict(list))

    @staticmethod
    def load(folder: Path) -> "History":
        history = History()
        for path in sorted(folder.rglob(f"*{record.SUFFIX}")):
            history._add(path.stem, record.read_settled(path))
        return history

    def _add(self, client: str, lines) -> None:
        notes, invoked = self.notes.setdefault(client, []), {}
        for line in lines:
            if line["is"] == "shown":
                self.shown[line["rollout"]].append(line)
            elif "op" not in line:
                notes.append(line)
            elif line["is"] == "invoke":
                op = invoked[line["op"]] = Op(client, line)
                self.ops.append(op)
                if line["f"] == "submit":
                    self.submissions[line["name"]] = op
            else:
                op = invoked.pop(line["op"])
                op.answer = line
                if op.asked["f"] == "read" and op.outcome != "unknown":
                    self.reads[op.asked["name"]].append(op)

    @property
    def faults(self) -> list[dict]:
        """Empty if they were applied from outside."""
        return self.notes.get(record.FAULTS, [])

    def noted(self, what: str) -> list[dict]:
        return [note for notes in self.notes.values() for note in notes if note["is"] == what]

    def driver_of(self, client: str) -> str | None:
        """Its ID, with which the ID of all that it makes begins."""
        return next((note.get("driver") for note in self.notes[client] if note["is"] == "connected"), None)

    def values(self, name: str) -> list:
        return [op.answer["value"] for op in self.reads.get(name, []) if op.outcome == "ok"]


def by_cohort(notes: list[dict]) -> dict[str | None, list[dict]]:
    """What a program that runs ahead has seen may be lost with its node, so it need agree only with what the same
    *cohort* saw: that program, in that life of that node. All that must stand for good is under None."""
    cohorts = defaultdict(list)
    for note in notes:
        cohorts[note.get("cohort")].append(note)
    return cohorts


def digest(*parts) -> str:
    return hashlib.sha256(" ".join(map(str, parts)).encode()).hexdigest()[:16]
