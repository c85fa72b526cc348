"""How a function or a class gets to the workers: it is put once by each process that submits it."""

from __future__ import annotations

import itertools
import linecache
import os
import pickle
import sys
import types
from typing import TYPE_CHECKING, Any, NamedTuple

from upwell._core import child_notes, class_marks, environments, ray_libraries, upcalls
from upwell._core.canonical.forms import Reduced, compared_as
from upwell._core.directories import planters
from upwell._core.errors import value_of
from upwell._core.process import Attachment, Program, process
from upwell._core.serialization import VALUE_TAG, Pickler, dumps, loads, unpicklable
from upwell._core.sources import importer, ownership, storing
from upwell._core.sources.collecting import text_of
from upwell._core.submission import has_handles
from upwell._native import ObjectRef, digest, stand_in

if TYPE_CHECKING:
    from upwell._native import Incoming

_REMEMBERED_PROGRAMS = 16
_FINGERPRINT_BYTES = 16
_FORMAT = 38

_numbers = itertools.count()
upcalls.survey_class = class_marks.survey


class Code:
    """A user's function or class, shared by all the `.options()` made from one `@remote`."""

    _fingerprint: bytes | None = None
    _stored: dict[str, ObjectRef[Any]] | None = None
    _revisions: dict[str, int] | None = None
    _is_defined_here = _goes_by_name = False
    _number: object = None
    reaches_actors = False
    """It has captured a handle, or looks one up. This is known once it has a ref."""

    def __init__(self, target: Any) -> None:
        self.target = target
        self._is_defined_here = True

    def ref(self, attachment: Attachment) -> ObjectRef[Any]:
        """Whatever the code captures is snapshotted here, at its first use in a program."""
        session, program = attachment
        stored, revisions, revision = self._stored or {}, self._revisions or {}, storing.revision
        if (ref := stored.get(program.token)) is not None and revisions.get(program.token, 0) == revision:
            return ref
        child_notes.leave(child_notes.TASKS)
        contents, codes = self._pickle() if ref is None else (_contents_of(*session.get([ref], None)), [])
        if not process.is_worker:
            program = program._replace(sources=storing.sources_for(attachment, map(text_of, codes)))
        payload = _parcel(contents, program, self._origin())
        self.reaches_actors = has_handles(payload) or b"get_actor" in payload[2][0]
        ref = session.put_code(payload)
        self._stored = dict([*stored.items(), (program.token, ref)][-_REMEMBERED_PROGRAMS:])
        self._revisions = {token: revisions.get(token, 0) for token in self._stored} | {program.token: revision}
        return ref

    def _pickle(self) -> tuple[Any, list[types.CodeType]]:
        try:
            self.fingerprint()
            pickler = _ListingPickler()
            # The last two are complete by the time that the pickler comes to them.
            payload = pickler.payload((self.target, pickler.definitions, pickler.cells))
            self._goes_by_name = type(self.target) is types.FunctionType and not pickler.definitions
            return payload, pickler.codes
        except Exception as error:
            raise unpicklable(f"{name_of(self.target)}, or something that it refers to", error) from error

    def _origin(self) -> object:
        """Tells apart definitions that pickle alike, so that a worker does not let them share what they captured."""
        module, name = getattr(self.target, "__module__", ""), getattr(self.target, "__qualname__", "")
        is_imported = module not in ("__main__", "__mp_main__")
        exported = getattr(sys.modules.get(module), name, None)
        if self._goes_by_name or (is_imported and getattr(exported, "_code", None) is self):
            return None  # Each process that imports it has the same.
        return self._serial() or self.fingerprint()

    def _serial(self) -> object:
        """Of a definition that a worker has made, whose fingerprint is only a hash."""
        if self._number is None and self._is_defined_here and process.is_worker and process.attachment:
            self._number = process.attachment.session.caller_id, next(_numbers)
        return self._number

    def fingerprint(self) -> bytes:
        """Stands for this code when a replay's submissions are compared with the first run's.

        It is fixed where the code is defined and travels with it, since pickling a function again in another process
        need not give the same bytes.
        """
        if self._fingerprint is None:
            if process.is_worker:
                self._fingerprint = digest(_FingerprintPickler().payload(self))
            else:
                self._fingerprint = os.urandom(_FINGERPRINT_BYTES)  # A driver is never replayed.
        return self._fingerprint

    def fingerprint_in(self, attachment: Attachment) -> bytes:
        """With the rest of what the code can see wherever it runs, but for files, which a replay may find changed."""
        program = attachment.program
        environment = program.environment
        key = sorted(environment.env_vars.items()) if any(environment[2:]) else environment.key
        return self.fingerprint() + f"{key} {program.namespace}".encode()

    def meaning(self) -> Any:
        """What tells this code from any other in a worker, whatever else that worker has run."""
        module, name = getattr(self.target, "__module__", ""), getattr(self.target, "__qualname__", "")
        exported = getattr(sys.modules.get(module), name, None)
        if exported is self.target or getattr(exported, "_code", None) is self:
            return module, name
        return self._fingerprint or self.target

    def __getstate__(self) -> dict[str, Any]:
        """The number follows the fingerprint, and an earlier release takes the two for one."""
        fingerprint: Any = self.fingerprint()
        if number := self._serial():  # It is no part of a digest, since a replay gives the definition another.
            fingerprint = Reduced(compared_as(stand_in(dumps(fingerprint)), fingerprint + pickle.dumps(number)))
        return {"target": self.target, "_fingerprint": fingerprint}

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        self._fingerprint, number = (
            state["_fingerprint"][:_FINGERPRINT_BYTES],
            state["_fingerprint"][_FINGERPRINT_BYTES:],
        )
        if number:
            self._number = pickle.loads(number)


def _numbered(_stand_in: bytes, fields: tuple[bytes, object]) -> bytes:
    """Pickles of format 36 name this."""
    return fields[0] + pickle.dumps(fields[1])


class _FingerprintPickler(Pickler):
    """Its pickles are hashed, and never loaded."""

    def reducer_override(self, obj: Any) -> Any:
        if type(obj) is Code:
            return Code, (), [obj.meaning()]
        reduced = super().reducer_override(obj)
        if isinstance(obj, type) and reduced is not NotImplemented and len(reduced) > 2:
            # cloudpickle gives each class that it pickles by value a random ID, as the last argument but one.
            make, arguments, *rest = reduced
            return make, arguments[:-2], *rest
        return reduced


class _ListingPickler(Pickler):
    is_for_code = True

    def __init__(self) -> None:
        super().__init__()
        self.definitions: list[Any] = []
        """The classes and functions that go by value."""
        self.cells: dict[str, Any] = {}
        """Source that is in no file, such as a notebook's, as `linecache` has it."""
        self.codes: list[types.CodeType] = []

    def reducer_override(self, obj: Any) -> Any:
        reduced = super().reducer_override(obj)
        if isinstance(obj, type | types.FunctionType) and reduced is not NotImplemented and len(reduced) > 2:
            self.definitions.append(obj)
        if type(obj) is types.CodeType:
            self.codes.append(obj)
            source = linecache.cache.get(obj.co_filename)
            if _is_only_in_memory(source) and obj.co_filename not in importer.loaded:
                self.cells[obj.co_filename] = source
        return reduced


def _is_only_in_memory(source: Any) -> bool:
    return source is not None and len(source) > 1 and source[1] is None  # It has no time of modification.


class Parcel(NamedTuple):
    """Code as it is stored. The program and the path can be read first, since unpickling the rest may import."""

    program: Program
    path: list[str]
    contents: Any
    format: int
    """That of the release that stored it, or 0 for those up to 37."""

    @staticmethod
    def of(payload: Incoming) -> Parcel:
        program, path, owners, *rest = loads(payload)
        # This machine may have lacked a folder under /tmp, and anybody may have made it since.
        path = [entry for entry in path if entry in sys.path or planters(entry) <= {os.geteuid(), *owners}]
        assert isinstance(payload, tuple)
        stream, *buffers = payload[2]
        return Parcel(program, ray_libraries.localised(path), (VALUE_TAG, stream, buffers), rest[1] if rest[1:] else 0)

    def unpack(self) -> tuple[Any, list[Any]]:
        """The function or class, and every class and function that came with it by value."""
        target, definitions, cells = loads(self.contents)
        linecache.cache.update(cells)  # For tracebacks.
        return target, definitions


def _contents_of(parcel: Any) -> Any:
    """Undoes `_parcel`."""
    files = value_of(parcel)[0].refs()
    _, _, (stream, *buffers), refs = parcel
    return VALUE_TAG, [stream], buffers, [ref for ref in refs if ref not in files]


def _parcel(contents: Any, program: Program, origin: object) -> Any:
    _, pieces, buffers, refs = contents
    path = environments.search_path(program)
    if program.environment.interpreter:  # That has a library and packages of its own.
        path = [entry for entry in path if not ownership.is_of_interpreter(entry) or ray_libraries.is_folder(entry)]
    owners = sorted(set().union(*map(planters, path)))
    _, header, _, packages = Pickler().payload((program, path, owners, origin, _FORMAT))
    return VALUE_TAG, header, [b"".join(pieces), *buffers], [*refs, *packages]


def name_of(target: Any) -> str:
    return getattr(target, "__name__", type(target).__name__)
