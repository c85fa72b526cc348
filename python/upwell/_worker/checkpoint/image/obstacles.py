"""Gets an output snapshot past what an image would be declined for. Such a snapshot is kept in reserve, since a replay
may do better."""

from __future__ import annotations

import contextlib
import os
from collections.abc import Iterator
from typing import Any

from upwell import _native
from upwell._core import procfs
from upwell._native import ChildChanges, Nondeterminism, SnapshotDeclined
from upwell._worker.replay import notices

_CHANGED_INPUT = "it changed while the image was being written"
_LEFT_AS_LAST_RESORT = " on its way ", _CHANGED_INPUT


class Obstacles:
    def __init__(self) -> None:
        self.are_lasting = False
        """They have not gone in a moment, so what cannot be carried is left out."""
        self.left_out: list[str] = []
        """Why, for each thing that the last output snapshot lacks."""
        self._late: list[SnapshotDeclined] = []
        """What the writers of the images since the last one have found, when it was too late to change the options."""

    def begin_capture(self, options: dict[str, Any]) -> bool:
        """Returns whether it has changed the options."""
        self.left_out.clear()
        return any([self.get_past(refusal, options) for refusal in self._late])  # noqa: C419

    @contextlib.contextmanager
    def awaiting_writer(self) -> Iterator[None]:
        """Only that reads inputs, and looks at the mappings of a process with children, and at theirs."""
        try:
            yield
        except SnapshotDeclined as refusal:
            if (subject := _late_subject(refusal)) and subject not in map(_late_subject, self._late):
                self._late.append(refusal)
            raise
        self._late.clear()

    def get_past(self, refusal: SnapshotDeclined, options: dict[str, Any]) -> bool:
        """Returns whether it has changed the options of the capture."""
        number, target = getattr(refusal, "descriptor", None) or (-1, "")
        # A child that has only written files afresh does better by starting again than with its connection reset.
        is_childs = "a child process has socket:" in str(refusal) and ChildChanges.has_lasting()
        if (target.startswith("socket:") or is_childs) and _set(options, "carries_sockets"):
            return True
        if target.endswith(" (deleted)") and _add(options, "removed_files", os.fstat(number).st_ino):
            return True
        if is_left_out := self.are_lasting and _leave_out(refusal, number, target, options):
            self.left_out.append(str(refusal))
        return is_left_out

    def warn(self) -> None:
        """In a restored process."""
        if self.left_out:
            notices.warn(
                "left out", f"has been recovered without something that no snapshot holds: {self.left_out[0]}."
            )


def _late_subject(refusal: SnapshotDeclined) -> str | None:
    return _CHANGED_INPUT if _CHANGED_INPUT in str(refusal) else getattr(refusal, "mapping", None)


def _leave_out(refusal: SnapshotDeclined, number: int, target: str, options: dict[str, Any]) -> bool:
    if refusal.mapping:
        return _add(options, "leave_mappings", refusal.mapping)
    if any((it.number, it.path) == (number, target) for it in _native.open_descriptors()):
        return _add(options, "leave_fds", number)
    is_about_children = number >= 0 or "child" in str(refusal) or "descendant" in str(refusal)
    if is_about_children:
        Nondeterminism.note_left_children(procfs.children())
    were_carried = is_about_children and options.pop("carries_children", False)
    may_go = is_about_children or not refusal.is_passing or any(it in str(refusal) for it in _LEFT_AS_LAST_RESORT)
    return may_go and (_set(options, "is_last_resort") or were_carried)


def _set(options: dict[str, Any], name: str) -> bool:
    was_set, options[name] = options.get(name), True
    return not was_set


def _add(options: dict[str, Any], name: str, thing: object) -> bool:
    before = options.get(name, [])
    options[name] = [*before, thing]
    return thing not in before
