"""The functions and classes that a worker has unpickled."""

from __future__ import annotations

import contextlib
import functools
import gc
import hashlib
import signal
from typing import TYPE_CHECKING, Any, NamedTuple, NoReturn

from upwell._core import base, classes
from upwell._core.code import Parcel
from upwell._core.errors import exception_of, is_error
from upwell._core.process import Attachment, process
from upwell._core.recording import unrecorded
from upwell._core.serialization import Pickler, forwarded
from upwell._native import TaskContext, digest
from upwell._worker.replay import disks
from upwell._worker.run.captures import Captures
from upwell._worker.run.inheritance import Inheritance
from upwell._worker.run.surroundings import Outdated, Surroundings

if TYPE_CHECKING:
    from collections.abc import Callable

    from upwell._native import Incoming, ObjectRef, Run, Session
    from upwell._worker.steps.mending import Mender

_CACHE_LIMIT = 256
_TWINS_BYTES, _MIN_TWINS = 2 << 20, 2
"""*Twins* were defined apart, and pickle alike. So many bytes of their pickles are kept, or else so many of them."""


class Loaded(NamedTuple):
    code: tuple[Any, list[Any], classes.CodeClasses]
    attachment: Attachment
    path: list[str]
    captures: Captures | None
    fingerprint: bytes
    """The same for twins."""
    inheritance: Inheritance | None
    """None for an actor's class, which has a new process."""

    @property
    def target(self) -> Any:
        return self.code[0]

    @property
    def definitions(self) -> list[Any]:
        return self.code[1]

    @property
    def own_classes(self) -> classes.CodeClasses:
        return self.code[2]


class Library:
    def __init__(self, session: Session, surroundings: Surroundings) -> None:
        self._session = session
        self._by_id: dict[bytes, Loaded] = {}
        # Every process that submits a function puts its own copy.
        self._by_content: dict[bytes, Loaded] = {}
        self._unlooked: set[bytes] = set()
        """Those whose names may not be known yet."""
        self._surroundings = surroundings
        self.holds: dict[Captures, ObjectRef[Any]] = {}
        """A value on the lease for each code whose refs are in use outside it."""
        self._is_sweep_due = False

    def for_run(self, run: Run) -> Loaded:
        loaded = self._by_id.get(run.code_id)
        if loaded is None:
            loaded = self.load(run.code())
            _remember(self._by_id, run.code_id, loaded)
        if loaded.attachment.program.token != self._surroundings.token or loaded.path not in self._surroundings.paths:
            self._enter(loaded.attachment, loaded.path)
        loaded.code[2].enter()
        if process.mender and loaded.own_classes.versions:  # They are as they were sent again.
            process.mender.mend_arrivals(loaded.definitions)
        if self._surroundings.folders:
            self._surroundings.check_files()
        return loaded

    def inherits_deeper(self, loaded: Loaded) -> bool:
        with unrecorded():
            while self._unlooked:
                each = self._by_content.get(self._unlooked.pop())
                if each and each.inheritance:
                    each.inheritance.note_names(each.target, each.definitions)
            return loaded.inheritance is not None and loaded.inheritance.is_found_deeper(loaded.definitions)

    def load(self, payload: Incoming, heeded: Callable[[], int] = int) -> Loaded:
        """`heeded` counts the job's answers that an actor had taken when it was pickled."""
        if is_error(payload):
            raise exception_of(payload)
        content = digest(forwarded(payload))
        loaded = self._by_content.get(content)
        if loaded is None:
            parcel = Parcel.of(payload)
            attachment = Attachment(self._session, parcel.program)
            self._enter(attachment, parcel.path)
            self._surroundings.check_files()
            if parcel.program.may_pause and parcel.program.mark and not disks.is_debugging():
                self._mender(attachment).begin_loading(heeded())
            fingerprint = self._make_room(parcel)
            unpack = functools.partial(_unpack_as_edited, parcel) if disks.is_debugging() else parcel.unpack
            code = classes.CodeClasses(heeds_arguments=bool(parcel.format)).load(unpack)
            has_refs = isinstance(payload, tuple) and not set(payload[3]) <= set(parcel.program.refs())
            captures = Captures(code) if has_refs else None
            inheritance = None if isinstance(code[0], type) else self._inheritance_of(*code[:2], has_refs)
            loaded = Loaded(code, attachment, parcel.path, captures, fingerprint, inheritance)
            _remember(self._by_content, content, loaded)
            self._unlooked = (self._unlooked & self._by_content.keys()) | {content}
        elif isinstance(loaded.target, type):  # `for_run` sees to a function's, if need be.
            self._enter(loaded.attachment, loaded.path)
            loaded.own_classes.enter()
        return loaded

    def _mender(self, attachment: Attachment) -> Mender:
        from upwell._worker.steps.mending import Mender  # Few jobs have a use for it.

        process.mender = process.mender or Mender(attachment, self.give_up_worker)
        return process.mender

    def _inheritance_of(self, function: Any, definitions: list[Any], has_refs: bool) -> Inheritance:
        """One that came by name is the same for every submitter, and finding what it reaches takes milliseconds."""
        if not (definitions or has_refs):
            for known in list(self._by_content.values()):
                if known.target is function and known.inheritance and not known.captures:
                    return known.inheritance
        return Inheritance(definitions, has_refs=has_refs)

    def _make_room(self, parcel: Parcel) -> bytes:
        """A function that is defined again and again must not fill this process with copies of what it captures."""
        _, stream, buffers = parcel.contents
        hashed, size = hashlib.sha256(), 0
        for piece in stream, *buffers:
            hashed.update(piece)
            size += len(piece)
        fingerprint = hashed.digest()
        twins = [loaded for loaded in list(self._by_content.values()) if loaded.fingerprint == fingerprint]
        dropped = set(map(id, twins[: 1 - max(_MIN_TWINS, _TWINS_BYTES // size)]))
        for cache in self._by_id, self._by_content:
            for key, loaded in list(cache.items()):
                if id(loaded) in dropped:
                    cache.pop(key, None)
        return fingerprint

    def hold_leaked(self, captures: Captures) -> None:
        """Call before a task of that code finishes, since nothing else may hold its refs afterwards."""
        if captures not in self.holds and captures.are_leaked():
            self.holds[captures] = self._session.put_code(Pickler().payload(captures.refs()))
            self._is_sweep_due = True

    def release_unleaked(self) -> None:
        """Call between tasks. What seemed to be a leak may have been a task's result, or its garbage."""
        is_sweep_due, self._is_sweep_due = self._is_sweep_due, False
        for generation in (1, 2, None):
            self.holds = {captures: hold for captures, hold in self.holds.items() if captures.are_leaked()}
            if not (self.holds and is_sweep_due and generation):
                return
            gc.collect(generation)

    def _enter(self, attachment: Attachment, path: list[str]) -> None:
        try:
            self._surroundings.enter(attachment, path)
        except Outdated:
            self.give_up_worker()
        process.attachment = attachment

    def give_up_worker(self) -> NoReturn:
        """Its step is given to another, at no cost in retries."""
        TaskContext(self._session).report_outdated()
        while True:  # Until the node kills this process.
            with contextlib.suppress(KeyboardInterrupt):
                signal.pause()


ENTERING = Library._enter.__code__
"""What no cancellation may cut short."""


def _unpack_as_edited(parcel: Parcel) -> tuple[Any, list[Any]]:
    from upwell._worker.steps import edits

    with unrecorded():
        base.preload_numpy()  # Only now, since its `runtime_env` may have another.
    edits.follow_working_dir()
    target, definitions = parcel.unpack()
    edits.apply_to_code(definitions)
    return target, definitions


def _remember(cache: dict[bytes, Loaded], key: bytes, loaded: Loaded) -> None:
    cache[key] = loaded
    for oldest in list(cache)[:-_CACHE_LIMIT]:
        cache.pop(oldest, None)
