"""A worker's updates of metrics, each in a tally by which its shard can tell what a replay repeats."""

from __future__ import annotations

import hashlib
import time
from typing import TYPE_CHECKING

from upwell._core import measures
from upwell._core.measures import Tally, Update
from upwell._core.process import attached, process, thread
from upwell._core.recording import unrecorded
from upwell._worker.run import output, print_places

if TYPE_CHECKING:
    from upwell._native import Run

Counts = tuple[int, measures.State]
"""Of a call's prints and updates, for a pickle from its middle."""

_BURST = 64
"""A worker sends so many updates as they come..."""
_GAP_S = 0.05
"""...and from then on what it has gathered in this long, and at the end of each task or call."""

_paid_until_s = 0.0


def add(updates: list[Update]) -> None:
    if (run := thread.run or process.task_run) is None:
        key = print_places.key_in_turn(updates)
        if not output.is_repeated():  # With an output snapshot, it counts only if the process that has made it does.
            driver = process.actor.driver if process.actor else process.task and process.task[1]
            alone = Tally(attached().session, driver or "0" * 24, None, process.has_output_snapshots)
            alone.add(updates)
            alone.send(key)
    elif run.is_rerun or run.finished:
        return
    elif run is thread.run:
        _add_to(_tally(run, run.id), updates)
    else:
        # Threads may come in another order, but give each series the same sum by the same number of updates.
        name = hashlib.blake2b(repr(updates[-1][0]).encode(), digest_size=8).digest()
        with measures.lock:
            _add_to(_tally(run, name + run.id[len(name) :]), updates)


def _tally(run: Run, counted_as: bytes) -> Tally:
    tallies = measures.of_steps.setdefault(run.id, {})
    if counted_as not in tallies:
        driver = process.actor.driver if process.actor else run.driver
        tallies[counted_as] = Tally(attached().session, driver, counted_as, output.needs_output_snapshot)
    return tallies[counted_as]


def _add_to(tally: Tally, updates: list[Update]) -> None:
    global _paid_until_s
    tally.add(updates)
    with unrecorded():
        now_s = time.monotonic()
    # A process that has been restored on another machine may be far ahead.
    paid_until_s = min(max(_paid_until_s, now_s), now_s + _BURST * _GAP_S) + _GAP_S
    if is_affordable := paid_until_s <= now_s + _BURST * _GAP_S:
        tally.send()
    _paid_until_s = paid_until_s if is_affordable else paid_until_s - _GAP_S


def counts_of(run: Run) -> Counts | None:
    prints = print_places.of(run).prints
    return None if prints is None else (prints, _tally(run, run.id).state())


def go_on_from(run: Run, counts: Counts | None) -> None:
    """A pickle of format 38 has none."""
    print_places.of(run).prints, state = counts or (None, None)
    _tally(run, run.id).go_on_from(state)
