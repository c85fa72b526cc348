"""The notes by which a job that pauses at errors, and `upwell resume`, hear of each other. See journal/mending.md.

They are among its driver's sources, where the first note with a key stands for good. Answers are numbered from 1, and
a pause lasts until the next, or until its steps have ended. `crates/store/src/tables/sources.rs` reads those too.
"""

from __future__ import annotations

import pickle
import zlib
from typing import Any, NamedTuple

from upwell._core.errors import exception_of
from upwell._native import Failure, Session

SCRIPT = "the script"
"""What has raised, if no task or call has."""
_PLAN, _PAUSE, _ANSWER, _WAITER = "<plan>", "<pause>", "<answer>", "<waiter>"
_PLACE, _ENDED, _STEP, _LEFT, _ERROR = "<place>", "<ended>", "<step>", "<left>", "<error>"
_SETTLED, _HOLDER, _BOUND = "<settled>", "<holder>", "<bound>"
CHILD, DETACHED, DETERMINISTIC = "a child process", "the detached actor", "the deterministic actor"
"""What may run the job's code, and takes no edits."""


class Handler(NamedTuple):
    """A `try` in the job's code that gets results, and goes on after an error."""

    classes: frozenset[str] | None
    """By their names. None is for any."""
    callees: frozenset[str] | None
    """The functions and methods whose results it gets. None if its source does not show that."""


class Plan(NamedTuple):
    """What was submitted."""

    script: str
    source: bytes
    folders: dict[str, tuple[str, tuple[str, ...]]]
    """For each that was sent, by its path: the ID of its archive, and what was left out."""
    layers: list[tuple[str, str]]
    """The digest and the ID of each layer of sources."""
    handlers: list[Handler]
    job: str
    """Its name, or else its driver's ID."""
    modules: dict[str, str] = {}  # noqa: RUF012
    """The ID of the archive of each of its `py_modules`, by its path."""


Path = tuple[tuple[str, int], ...]
"""Leads to a statement: for each block on the way, its field in the syntax tree, and an index in that."""


class Deed(NamedTuple):
    """What a statement had done before it raised, and must not do twice."""

    text: str
    word: str
    """The name of the function that it has called, or of the iterator that it has read."""
    is_kept: bool
    """Whether its value stands in for the same text."""


class Place(NamedTuple):
    """From which a script that has raised can go on."""

    file: str
    """As its process has it."""
    source: bytes | str
    names: tuple[str, ...]
    """Of the function, after those of the definitions that it lies in. Empty for the script's own statements."""
    path: Path
    deeds: tuple[Deed, ...] = ()


class Edit(NamedTuple):
    before: bytes
    """Empty for a new file."""
    source: bytes


class Answer(NamedTuple):
    verb: str
    """"retry", "raise" or "run"."""
    edits: dict[str, Edit] = {}  # noqa: RUF012
    """By the paths that the submitter had."""
    code: tuple[str, bytes] | None = None
    """The name and the source of a file to run."""


class Notes:
    def __init__(self, session: Session, driver: str) -> None:
        self._session, self.driver = session, driver

    def plan(self, own: Plan | None = None) -> Plan | None:
        return next(map(_unpacked, self._offer(_PLAN, own and _packed(own)).values()), None)

    def answer(self, number: int, own: Answer | None = None) -> Answer | None:
        """The one that stands."""
        return next(map(_unpacked, self._offer(f"{_ANSWER}{number:06}", own and _packed(own)).values()), None)

    def answers(self) -> list[Answer]:
        return list(map(_unpacked, self._offer(_ANSWER, None).values()))

    def pause(self, answers: int, why: str, step: str, error: int) -> None:
        """`error` is the same for all that have raised alike."""
        self._offer(f"{_STEP}{answers:06}{step}", why.encode(errors="replace"))
        self._offer(f"{_ERROR}{answers:06}{error}", b"")
        self._offer(f"{_PAUSE}{answers:06}{why}", b"")

    def pauses(self, answers: int) -> dict[str, str]:
        """Why each step is waiting that has had so many answers. Format 38 named no steps."""
        if not (steps := self._listed(f"{_STEP}{answers:06}")):
            return {SCRIPT + why: why for why in self._listed(f"{_PAUSE}{answers:06}")}
        left = self._listed(f"{_LEFT}{answers:06}")
        return {step: why.decode() for step, why in steps.items() if step not in left}

    def leave(self, answers: int, step: str) -> None:
        """It has ended with no answer."""
        self._offer(f"{_LEFT}{answers:06}{step}", b"")

    def has_paused_at(self, answers: int, error: int) -> bool:
        """Format 38 noted no errors, and took each for any other."""
        errors = self._listed(f"{_ERROR}{answers:06}")
        return not errors or str(error) in errors

    def is_settled(self, number: int, *, settles: bool = False) -> bool:
        """Whether that answer is so old that no process would begin a step without it."""
        return bool(self._offer(f"{_SETTLED}{number:06}", b"" if settles else None))

    def note_holder(self, kind: str, name: str) -> None:
        self._offer(f"{_HOLDER}{kind}\0{name}", b"")

    def holders(self) -> set[tuple[str, str]]:
        return self._pairs(_HOLDER)

    def note_bound(self, names: list[str]) -> None:
        """The script has these globals."""
        self._offer(f"{_BOUND}{len(names)}", " ".join(names).encode(errors="replace"))

    def bound(self) -> set[str]:
        return {name for names in self._listed(_BOUND).values() for name in names.decode().split()}

    def place(self, answers: int, own: Place | None = None) -> Place | None:
        """Of the script's pause after so many answers."""
        return next(map(_unpacked, self._offer(f"{_PLACE}{answers:06}", own and _packed(own)).values()), None)

    def has_ended(self) -> bool:
        """The job's shard leaves this note."""
        return bool(self._offer(_ENDED, None))

    def note_waiter(self, file: str, function: str) -> None:
        """The script has waited or submitted in this function, and so may be in it at any pause."""
        self._offer(f"{_WAITER}{file}\0{function}", b"")

    def waiters(self) -> set[tuple[str, str]]:
        return self._pairs(_WAITER)

    def _pairs(self, prefix: str) -> set[tuple[str, str]]:
        return {key.partition("\0")[::2] for key in self._listed(prefix)}

    def _listed(self, prefix: str) -> dict[str, bytes]:
        return {key.removeprefix(prefix): data for key, data in self._offer(prefix, None).items()}

    def _offer(self, key: str, data: bytes | None) -> dict[str, bytes]:
        found = self._session.offer_source(self.driver, key.encode(errors="replace").decode(), data)
        if isinstance(found, Failure):
            raise exception_of(found)
        return dict(found)


def _packed(value: object) -> bytes:
    return zlib.compress(pickle.dumps(value))


def _unpacked(data: bytes) -> Any:
    return pickle.loads(zlib.decompress(data))
