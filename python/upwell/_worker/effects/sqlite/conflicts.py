"""A transaction that was open at a death loses its locks, so another process may change what it had read.

To commit it would then undo that change. So its entries in the log are declared void, and the step is replayed once
more, in which it runs the whole transaction afresh.
"""

from __future__ import annotations

import contextlib
import signal

from upwell._core.process import attached, process, thread
from upwell._core.recording import recall, record, site_of, unrecorded
from upwell._native import Recorder, TaskContext
from upwell._worker.replay import disks, entropy, outside

Place = tuple[object, ...] | None


def new_id() -> bytes:
    """For the entries of one transaction."""
    with unrecorded():
        return entropy.real_urandom(6)


def place() -> Place:
    """The part of the log that is being replayed, if it could be replayed again without a transaction."""
    if thread.run and thread.run.finished:  # Nothing is added to its log.
        return None
    if process.is_worker and Recorder.is_recording() and not disks.is_debugging() and (it := Recorder.input_stream()):
        return it.step, it.id, outside.restores
    return None


def is_void(transaction_id: bytes) -> bool:
    """It says so only once in an attempt."""
    return recall(site_of("void transaction", transaction_id)) is not None


def replay_without(transaction_ids: set[bytes]) -> None:
    """It returns only in a process that was restored from the middle of the transaction."""
    if any(map(is_void, transaction_ids)):
        return
    for transaction_id in transaction_ids:
        record(site_of("void transaction", transaction_id), None)
    before, session = place(), attached().session
    outside.save(is_done=False, follows_up=True)
    session.flush()
    if place() == before:
        TaskContext(session).report_outdated()
        while place() == before:
            with contextlib.suppress(KeyboardInterrupt):
                signal.pause()
