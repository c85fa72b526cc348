"""Turns a fresh worker into the process of which an image was taken, and gives that process the worker's session."""

from __future__ import annotations

import contextlib
import os
import pickle
import signal
import sys
import time
import traceback
from typing import TYPE_CHECKING, Any, NamedTuple, NoReturn

from upwell import _native
from upwell._core.high_descriptors import out_of_the_way
from upwell._core.process import Package, process
from upwell._native import Gate, Recorder, TaskContext, adopt
from upwell._worker.checkpoint import own_files
from upwell._worker.checkpoint.image import first_release, headers, memory, scratch_folders, sealing
from upwell._worker.checkpoint.image.deltas import end_of
from upwell._worker.checkpoint.image.pace import sleep_while
from upwell._worker.checkpoint.image.writing import CHAIN_TAG, TAG, Header, Origin, Writing, images_of
from upwell._worker.effects import nondeterminism
from upwell._worker.effects.files import authors, handles
from upwell._worker.replay import disks, lost_folders, unwinding
from upwell._worker.startup.fork_server import NODES_VARIABLES

if TYPE_CHECKING:
    from upwell._core.process import SnapshotHook
    from upwell._native import Capturer, PastTurns, Restore, Resumed, Run, Session

_RECHECK_S = 2.0
_LENGTH_BYTES = 4
_NODES_VARIABLES = *NODES_VARIABLES, "UPWELL_REPLAY", "HOSTNAME"


class _Turns(NamedTuple):
    """As `PastTurns`, which cannot be pickled."""

    pieces: list[bytes]
    skipped: list[bytes]


class _Note(NamedTuple):
    """All that the restored process learns from the worker that it replaces."""

    session: bytes
    variables: dict[str, str]
    past_turns: list[_Turns]
    put_back: list[str]
    files: own_files.Outcome | None = None
    origin: Origin | None = None

    def __reduce__(self) -> tuple[Any, ...]:
        """An image of format 35 knows of neither of the last two fields."""
        return _Note, self[:] if self.files or self.origin else self[:-2]


def is_image(checkpoint: Any) -> bool:
    return type(checkpoint) is tuple and checkpoint[0] in (TAG, CHAIN_TAG)


def restore(session: Session, capturer: Capturer, order: Restore, checkpoint: Any, past: list[PastTurns]) -> NoReturn:
    tag, stream, changes, _ = checkpoint
    links = Gate(session).take_deltas()
    header: Header = pickle.loads(next((link[1] for link in reversed(links) if len(link[1])), stream))
    taken: set[str] = set()
    if header.packages:
        from upwell._worker.startup.packages import unpack_again  # Its imports are slow, and few programs need them.

        for digest, archive in header.packages:
            taken |= unpack_again(Package(digest, adopt(archive)), header.job, session, header.cache_folders)
    lost = [path for path, disk in header.made.items() if order.has_retained_log and disks.is_lost(path, disk)]
    lost += [path for path in header.needed if order.has_retained_log and not disks.exists(path)]
    states = [sealing.unsealed(link[2]) for link in (checkpoint, *links)] if tag == CHAIN_TAG else [changes]
    lost += [sealing.LACK] if any(it is None for it in states) else []
    # A chain whose base is an object has only deltas.
    changes, *later = (it or [] for it in ([None, *states] if tag == CHAIN_TAG and header.base else states))

    def warn_of_wait(path: str) -> None:
        warning = f"{header.subject} has been recovered, and waits for the maker of {path} to be recovered beside it."
        session.warn_once(order.driver, f"segment:{header.subject}", warning)

    while True:
        engine = first_release.engine_for(header.requirements)
        files = own_files.put_back(header.files) if header.files and not lost else None
        rebuilt = [*files.rebuilt, *files.newly_displaced] if files else []
        moved, blanks = header.wanted.moved(rebuilt), header.held.blanks(rebuilt) if header.held else {}
        substitutes = moved + engine.substitutes + (files.substitutes() if files else [])
        substitutes += [it for it in header.wanted.removed() if it[0] not in dict(substitutes)]
        substitutes = [*blanks.items(), *(it for it in substitutes if it[0] not in blanks)]
        lacks, fit_node = (lost, None) if lost else header.wanted.await_segments(session, warn_of_wait)
        lacks = lacks or _lacks_interpreter(session, header) or _native.image_lacks(header.requirements, substitutes)
        if lacks and not order.has_retained_log and (missing := header.wanted.missing()):
            substitutes += missing
            lacks = _native.image_lacks(header.requirements, substitutes)
        # It would import whatever that user had put there.
        lacks = lacks or [
            f"{cache_folder}, which another user has taken"
            for cache_folder in sorted(taken)
            if os.path.lexists(cache_folder)
        ]
        if not (lacks := engine.lacks or lacks):
            _check_held_files(header, files, dict(moved))
            bases, deltas, origin = _fetch(session, header)
            images, deltas = [*changes, *bases], [*deltas, *(state[0] for state in later if state)]
            _check_chain(images[0], deltas, files)
            variables = {name: os.environ[name] for name in _NODES_VARIABLES if name in os.environ}
            variables |= scratch_folders.of_this_node()
            handover, descriptors = capturer.hand_over()
            put_back = [each for path in header.outputs for each in disks.absent(path)]
            turns = [_Turns(each.pieces, each.skipped) for each in past]
            note = _Note(handover, variables, turns, put_back, files, origin)
            try:
                _native.restore_image(images, _encode(note, tag, engine), descriptors, substitutes, deltas)
            except _native.ImageRefused as refusal:
                lacks = [str(refusal)]
            capturer.carry_on()
        if files:
            own_files.take_back(files)
        warning = (
            f"{header.subject} cannot be restored from its snapshot on node {session.node_id}, which lacks "
            f"{', '.join(lacks)}. Other nodes are tried. If none has all that it needs, the snapshot is kept, and it "
            "waits for you to start or restart one that has."
        )
        nondeterminism.trace(f"No restore: this node lacks {', '.join(lacks)}")
        if not order.has_retained_log and not fit_node:
            session.warn_once(order.driver, f"unfit:{header.subject}", warning)
        capturer.report_unfit(fit_node)
        time.sleep(_RECHECK_S)


def _lacks_interpreter(session: Session, header: Header) -> list[str]:
    if not header.interpreter:
        return []
    from upwell._worker.startup import interpreters  # Its imports are slow, and few programs need them.

    return interpreters.lacks(header.interpreter, session)


def _fetch(session: Session, header: Header) -> tuple[list[Any], list[Any], Origin | None]:
    """The images and the deltas on which it rests."""
    names = [it for it in (header.base, header.reference) if it]
    fetched = images_of(session, [adopt(it) for it in (*names, *(header.deltas or ()))])
    if names:
        _make_room(fetched, _native.image_index(fetched[0]).memory_bytes + sum(map(len, fetched[len(names) :])))
    bases, deltas = fetched[: len(names)], fetched[len(names) :]
    if header.deltas is None:
        return bases, deltas, None
    indexes = {name: _native.image_index(image).index for name, image in zip(names, bases, strict=True)}
    return bases, deltas, Origin(indexes, header.deltas, header.requirements)


def _make_room(fetched: list[Any], needed_bytes: int) -> None:
    if not memory.has_room_to_restore(needed_bytes):
        with contextlib.suppress(OSError):  # It may fit all the same.
            memory.move_to_disk(fetched)
        # The node gives up its own copies once they have been returned.
        sleep_while(lambda: not memory.has_room_to_restore(needed_bytes), _RECHECK_S)


def _check_chain(base: Any, deltas: list[Any], files: own_files.Outcome | None) -> None:
    """No other node would do better, so the work item falls back on its history, or else fails."""
    if deltas and not end_of(_native.image_index(base).id, deltas):
        if files:
            own_files.take_back(files)
        raise _native.ImageRefused("the image is damaged: a delta is missing or out of order")


def _check_held_files(header: Header, files: own_files.Outcome | None, moved: dict[str, str]) -> None:
    """If this raises, the work item falls back on its history."""
    try:
        if header.held:
            rebuilt = [*files.rebuilt, *files.newly_displaced] if files else []
            header.held.check(rebuilt, moved, set().union(*header.held.renewable_files(rebuilt)))
    except OSError:
        if files:
            own_files.take_back(files)
        raise


def _encode(note: _Note, tag: int, engine: first_release.Engine) -> bytes:
    """An output snapshot takes over its session before any Python can run, so its handover comes first."""
    pickled = pickle.dumps(first_release.with_listings(note if tag == CHAIN_TAG else engine.around(note)))
    return note.session + pickled + len(pickled).to_bytes(_LENGTH_BYTES, "little") if tag == CHAIN_TAG else pickled


def note_behind_handover(encoded: bytes) -> _Note:
    length = int.from_bytes(encoded[-_LENGTH_BYTES:], "little")
    note: _Note = pickle.loads(encoded[-_LENGTH_BYTES - length : -_LENGTH_BYTES])
    return note


def settle_in(note: _Note, hooks: list[SnapshotHook]) -> None:
    headers.note_streams()
    os.environ.update(note.variables)
    scratch_folders.settle_in()
    disks.note_restore(note.put_back)
    authors.end_era()
    own_files.go_on(note.files)
    lost_folders.guard_native_code()
    for hook in hooks:
        hook.after_snapshot(is_restored=True)
    if disks.is_debugging():
        from upwell._worker.steps import edits

        edits.apply_to_process()
    handles.note_restore()


def come_back(
    session: Session,
    capturer: Capturer,
    resumed: Resumed,
    clocks: tuple[bytes | None, tuple[int, int]],
    step: tuple[Run, bytes] | None,
    writing: Writing,
) -> None:
    """In the restored process, which must not get back to the user's code unless all is well."""
    try:
        note: _Note = pickle.loads(resumed.note)
        with out_of_the_way():
            capturer.take_over(note.session, [os.dup(each) for each in resumed.fds])
        for each in resumed.fds:
            os.close(each)
        timeline, cpu_ns = clocks
        _native.continue_cpu_clocks(*cpu_ns)
        if timeline:
            Recorder.restore_timeline(timeline)
        settle_in(note, process.snapshot_hooks)
        if note.origin:
            writing.go_on_from(note.origin)
        if process.actor:
            process.actor.note_restored(note.past_turns)
        if step is None:
            TaskContext(session).report_restored()
        elif again := capturer.await_resumed(step[0].id, step[1]):
            step[0].go_on_as(again)
            unwinding.resume(TaskContext(session), step[0])
        else:
            give_way(session)
    except BaseException:
        traceback.print_exc(file=sys.__stderr__)
        os._exit(1)


def give_way(session: Session) -> NoReturn:
    """The step in which the savepoint was taken has been cancelled, so the node must start again from further back."""
    TaskContext(session).report_outdated()
    while True:
        with contextlib.suppress(KeyboardInterrupt):
            signal.pause()
