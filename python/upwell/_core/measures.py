"""What a process has measured by `upwell.util.metrics`, on its way to its node.

A step says how much it has added in all, and by how many updates. So its node can tell what a replay repeats.
"""

from __future__ import annotations

import os
import threading
from collections.abc import Callable

from upwell._native import JobNotes, Session

Series = tuple[str, str, str, tuple[tuple[str, str], ...]]
"""A name, a kind, a suffix and labels."""
Update = tuple[Series, str, float]
"""With the metric's description, and an amount to add or a gauge's value."""
State = tuple[int, dict[Series, float], dict[Series, tuple[str, float]]]


class Tally:
    """Of one step, or of a driver."""

    def __init__(
        self, session: Session, driver: str, step: bytes | None, needs_output_snapshot: Callable[[], bool] | None
    ) -> None:
        self._notes, self._driver, self._step = JobNotes(session), driver, step
        self._needs_output_snapshot = needs_output_snapshot
        self._updates = 0
        self._sums: dict[Series, float] = {}
        self._unsent: dict[Series, tuple[str, float]] = {}
        """Each with its description, and its sum when it was last sent."""

    def state(self) -> State:
        return self._updates, dict(self._sums), dict(self._unsent)

    def go_on_from(self, state: State | None) -> None:
        """Without one, nothing that it sends can be told from what has been counted."""
        if state:
            self._updates, self._sums, self._unsent = state
        else:
            self._step = None

    def add(self, updates: list[Update]) -> None:
        self._updates += 1
        for series, description, amount in updates:
            before = self._sums.get(series, 0.0)
            self._sums[series] = amount if series[1] == "gauge" else before + amount
            self._unsent.setdefault(series, (description, before))

    def send(self, key: int | None = None) -> None:
        """With a `key`, it counts unless its actor has lately sent that."""
        if self._unsent:
            needs_output_snapshot = self._needs_output_snapshot() if self._needs_output_snapshot else None
            unsent, self._unsent = self._unsent, {}
            changes = [(series, text, before, self._sums[series]) for series, (text, before) in unsent.items()]
            self._notes.measured(
                self._driver, (self._step, self._updates) if self._step else None, key, changes, needs_output_snapshot
            )


of_steps: dict[bytes, dict[bytes, Tally]] = {}
"""Of those that are running, by the ID under which each tally is counted. That is the step's for its own thread."""
lock = threading.RLock()
"""For the tallies of a task's other threads."""


def end_step(step: bytes) -> None:
    """Ahead of its reply, and of any checkpoint that goes with that."""
    tallies = of_steps.pop(step, {})
    if own := tallies.pop(step, None):
        own.send()
    if tallies:
        with lock:
            for tally in list(tallies.values()):
                tally.send()


os.register_at_fork(after_in_child=of_steps.clear)
