"""Makes and loads the checkpoints of one actor.

A checkpoint's first two buffers are the ID of its code, and a plain pickle of what must be done before the rest can be
loaded. Its stream is two pickles with one memo: the state, and then the sets and files that turned up in it.
"""

from __future__ import annotations

import contextlib
import ctypes
import pickle
import sys
from collections.abc import Iterable, Iterator
from types import FunctionType
from typing import TYPE_CHECKING, Any

from upwell._core import environments, ref_futures
from upwell._core.process import process
from upwell._native import LastingIds, ObjectRef, adopt, digest
from upwell._worker.checkpoint import own_files
from upwell._worker.checkpoint.pickle import (
    ambient,
    caches,
    descriptor_state,
    instances,
    library_settings,
    origins,
    raw_descriptors,
    replies,
    scopes,
    sets,
    trust,
)
from upwell._worker.checkpoint.pickle.arrays import SharedMemory
from upwell._worker.checkpoint.pickle.dependencies import Dependencies
from upwell._worker.checkpoint.pickle.library_globals import LibraryGlobals
from upwell._worker.checkpoint.pickle.library_tables import LibraryTables
from upwell._worker.checkpoint.pickle.pickling import Knowledge, StatePickler, StateUnpickler
from upwell._worker.checkpoint.pickle.variables import LARGE_BYTES, Measure, Saved, Variables
from upwell._worker.effects import gpus

if TYPE_CHECKING:
    from upwell._native import Outgoing

_ALWAYS_THERE = (
    ("os", "environ"),
    *(("sys", name) for name in ("path", "modules", "stdout", "stderr")),
    (caches.__name__, "KEYWORD_MARK"),
    ("math", "nan"),
)
_NATIVE_DEPTH_OF_EARLY_3_12 = 1_500
_DEEP_RECURSION_LIMIT = 12_000
"""The pickler takes about four levels for each link of a chain, and a small part of a thread's stack for all these."""


class HiddenStateError(pickle.PicklingError):
    def __init__(self, library: str, sign: str | None = None) -> None:
        """Without a sign of such state, it is the library's native code that is in doubt."""
        super().__init__(f"it uses {library}, whose {sign or 'native code may keep state that no pickle holds'}")
        self.library, self.sign = library, sign


class _LargeError(Exception):
    pass


class _FewPieces(list[Any]):
    _size_bytes = 0

    def append(self, piece: Any) -> None:
        self._size_bytes += len(piece)
        if self._size_bytes > LARGE_BYTES:
            raise _LargeError
        super().append(piece)


class Checkpointer:
    """It is made once the actor's code has been loaded, and before any of it has run."""

    size_bytes = 0
    """Of the last checkpoint."""

    def __init__(self, cls: Any, code: ObjectRef[Any], definitions: list[Any], used_before: frozenset[str]) -> None:
        """`definitions` came by value with `code`. The modules `used_before` were there already."""
        origins.adopt_package_of(cls)
        self._code, self._definitions, self._used_before = code, definitions, used_before
        self._saves_itself = hasattr(cls, "__upwell_save__")
        self._knowledge = known = Knowledge(cls)
        self._arrivals: dict[Any, Any] = {}
        self._tried: set[Any] = set()
        self._met: tuple[list[Any], list[Any]] = [], []
        self._ambient = ambient.Ambient()
        for path in _ALWAYS_THERE:
            known.spotter.name(scopes.follow(path, []), path)
        self._dependencies = Dependencies(getattr(cls, "__upwell_stateless__", ()), known.spotter.name_of)
        known.names = self._dependencies.names
        self._library_globals = LibraryGlobals()
        self._library_tables = LibraryTables(self._dependencies)
        self._variables = Variables(known.spotter, self._dependencies, self._measure)
        self._confusion: Exception | None = None
        with self._looking():
            self._variables.survey_code(definitions)
            self._survey(is_early=True)

    def begin(self, *, uses_pickles: bool) -> None:
        """Before the constructor. To measure a variable runs the hooks of its class, which an image has no need of."""
        if uses_pickles:
            LastingIds.keep([])
            self._library_tables.watch()
        with self._looking():
            self._variables.measure_new() if uses_pickles else self._variables.put_off_measuring()

    @contextlib.contextmanager
    def _looking(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:  # A proxy may object to being looked at. That is no reason for the actor not to run.
            self._confusion = error

    def _survey(self, *, is_early: bool = False) -> None:
        has_imported = self._variables.survey_modules(is_early=is_early, used_before=self._used_before)
        arrivals, self._arrivals = self._arrivals, {}
        self._dependencies.add([self._knowledge.actor_class, *arrivals.values()], has_imported=has_imported)
        self._library_globals.watch(self._dependencies.unknown_packages())
        if has_imported:
            self._name_libraries_objects()

    def _name_libraries_objects(self) -> None:
        """A handle must find the very table that has its hook, and a dict the very NaN that is its key."""
        paths = library_settings.global_hooks(sys.modules["torch"]) if "torch" in sys.modules else []
        for path in [*paths, ("numpy", "nan")]:
            if isinstance(found := getattr(sys.modules.get(path[0]), path[1], None), dict | float):
                self._knowledge.spotter.name(found, path)

    def note_functions(self, arguments: Iterable[Any]) -> None:
        """A call may run one and not keep it."""
        self._arrivals.update((it.__code__, it) for it in arguments if type(it) is FunctionType)

    def save(self, state: Any) -> Outgoing:
        if self._confusion:
            raise pickle.PicklingError(f"its variables could not be listed: {self._confusion!r}")
        self._survey()
        self._variables.measure_new()
        self._refuse_hidden_state()
        self._library_tables.watch()
        tables = self._library_tables.changes(lambda change: self._measure(change, False).digest is not None)
        has_grown = True
        while has_grown:  # What is in the state may reach more than the actor's class does.
            variables = self._variables.to_save(is_lenient=self._saves_itself)
            patches = ambient.patched(self._dependencies.patches)
            has_hooks = bool(self._knowledge.rebuilt) or instances.has_hooks(self._knowledge.actor_class)
            changed = self._ambient.settings(with_callbacks=not self._saves_itself, with_cleanups=not has_hooks)
            # An actor that restores itself asks for its futures again, if it wants them.
            futures = [] if has_hooks or self._saves_itself else ref_futures.with_callbacks()
            settings = changed, patches, futures, tables
            self._knowledge.may_hold_descriptors = self._dependencies.opens_descriptors
            self._knowledge.may_resize_arrays = self._dependencies.resizes
            try:
                pickler, spotted = self._pickle((state, tuple(variables), settings))
            except Exception as error:
                if suspect := self._variables.suspects.get(str(error)):
                    raise pickle.PicklingError(f"it uses {suspect}: {error}") from error
                raise
            code = [it for it in spotted if type(it) not in (set, frozenset, dict)]
            if has_grown := self._dependencies.add([*pickler.reducers, *pickler.code, *code]):
                pickler.release()
            self._refuse_hidden_state()
        if not self._saves_itself and (change := self._library_globals.first_change(self._dependencies.patches)):
            pickler.release()
            raise HiddenStateError(*change)
        numbers = raw_descriptors.opened() if self._dependencies.sees_descriptors else []
        if numbers and not self._may_do_without(pickler):
            raw_descriptors.refuse_own(numbers, pickler.outside)
        if not (self._saves_itself or self._knowledge.rebuilt):
            descriptor_state.refuse_hidden_locks(pickler.outside)
        for kind in pickler.hooked.keys() - self._tried:
            trust.try_round_trip(pickler.hooked[kind], self._copy, ())
            self._tried.add(kind)
        if pickler.unsure:
            trust.try_round_trip(pickler.unsure, self._copy, (), "object of a class that pickles itself")

        met_sets = [it for it in spotted if type(it) in (set, frozenset) and not self._path_of(it)] + pickler.sets
        findings = (
            sets.layouts_of(met_sets),
            pickler.outside,
            _lasting_ids(pickler),
            descriptor_state.save(pickler.outside),
        )
        tag, pieces, buffers, refs = self._finish(pickler, findings)
        self.size_bytes = _size_bytes(*pieces, *buffers)
        self._met = met_sets, pickler.outside
        groundwork, hashing = tuple(self._groundwork(variables, spotted)), self._hashing_classes(pickler)
        files = own_files.save()  # Not until now, since pickling an open file flushes it.
        heeded = process.mender.heeded if process.mender else 0
        preface = pickle.dumps((groundwork, hashing, self._dependencies.findings(), files, numbers, heeded))
        archives = [package.archive for package in environments.uploaded.copy().values()]
        refs = [self._code, *refs, *archives, *own_files.refs()]
        return tag, pieces, [self._code._id, gpus.save(), preface, *buffers], refs

    def _may_do_without(self, pickler: StatePickler) -> bool:
        """Hooks, or a cache that is filled afresh, may open its descriptors again. A GPU rules out snapshots."""
        has_hooks = self._saves_itself or self._knowledge.rebuilt or pickler.hooked
        has_cache = any(map(caches.holds_descriptors, self._dependencies.all_of(caches.CACHE)))
        return bool(has_hooks or has_cache or (process.actor and process.actor.uses_gpu))

    def watch(self, instance: Any) -> replies.Watch | None:
        """Follows each `save` or `load`."""
        (met_sets, outside), self._met = self._met, ([], [])
        makes_sets = self._dependencies.makes_sets
        if not met_sets and not outside and not makes_sets:
            return None
        return replies.Watch(met_sets, outside, instance, makes_sets=makes_sets)

    def _refuse_hidden_state(self) -> None:
        if (library := self._dependencies.hidden_state) and not self._saves_itself:
            raise HiddenStateError(library)
        if (registrar := self._dependencies.registrar) and not self._saves_itself:
            raise HiddenStateError(registrar[0], f"{registrar[1]} keeps what no pickle holds")

    def _path_of(self, obj: Any) -> Any:
        return self._knowledge.spotter.name_of(obj)

    def _groundwork(self, variables: Saved, spotted: list[Any]) -> ambient.Groundwork:
        """Modules are imported in their first order, since an import may register something or need another."""
        roots = {path[0] for path in map(self._path_of, spotted) if path} | {path[0] for path, _ in variables.expected}
        imports = dict.fromkeys(sorted(name for name in self._dependencies.imports if name in sys.modules), "")
        users = {name: file for name, file in self._variables.modules.items() if name in roots or name in imports}
        return self._ambient.groundwork(users | imports | users)

    def _hashing_classes(self, pickler: StatePickler) -> list[scopes.Path]:
        paths = set()
        for kind in pickler.reducers:
            if type(kind.__hash__) is FunctionType:
                owner = next(base for base in kind.__mro__ if "__hash__" in vars(base))
                if path := self._path_of(owner):
                    paths.add(path)
                elif not (origins.is_known(owner) or origins.is_users(owner)) and "<" not in owner.__qualname__:
                    paths.add((owner.__module__, *owner.__qualname__.split(".")))
        return list(paths)

    def _pickle(self, value: Any) -> tuple[StatePickler, list[Any]]:
        pickler, spotted = self._pickle_once(value, None)
        # Which arrays overlap is known only once all have been seen. Pickling every view with its base would spare this
        # second pass, but a small view may be all that is kept of a huge array.
        shared = (SharedMemory(pickler.arrays, pickler.holders) or None) if pickler.arrays else None
        addresses = pickler.memo.copy() if self._dependencies.takes_addresses else None
        for address, _ in LastingIds.by_address():  # These keep their numbers.
            (addresses or {}).pop(address, None)
        if not shared and not addresses:
            return pickler, spotted
        pickler.release()
        return self._pickle_once(value, shared, addresses)

    def _pickle_once(
        self, value: Any, shared: SharedMemory | None, addresses: Any = None
    ) -> tuple[StatePickler, list[Any]]:
        with contextlib.ExitStack() as stack:
            stack.enter_context(_safe_recursion())
            while True:
                pickler = StatePickler(self._knowledge, shared, addresses)
                pickler.keeps_numbers = self._dependencies.sees_descriptors
                try:
                    pickler.add(value)
                    return pickler, self._knowledge.spotter.take_spotted()
                except Exception as error:
                    self._knowledge.spotter.take_spotted()
                    pickler.release()
                    if isinstance(error, RecursionError) and sys.getrecursionlimit() < _DEEP_RECURSION_LIMIT:
                        stack.enter_context(_recursion_limit(_DEEP_RECURSION_LIMIT))
                    elif not any(map(self._leave_to_hooks, reversed(pickler.doubtful.values()))):
                        raise

    def _finish(self, pickler: StatePickler, findings: Any) -> Any:
        payload = pickler.payload(findings)
        self._knowledge.spotter.take_spotted()
        pickler.release()
        return payload

    def _leave_to_hooks(self, obj: Any) -> bool:
        """Whether some of its attributes are what cannot be pickled, and its class's hooks can do without them."""
        kind, rebuilt = type(obj), self._knowledge.rebuilt
        reduced, before = trust.ask_needed_hooks(obj, self._knowledge.actor_class), rebuilt.get(kind, set())
        left_out = instances.left_out(obj, reduced).items()
        names = {name for name, value in left_out if name not in before and self._measure(value, True).error}
        if not names or type(reduced) is not tuple:
            return False
        needed = trust.check_rebuilding(obj, reduced, names, is_actor=kind is self._knowledge.actor_class)
        rebuilt[kind] = before | names
        try:
            if instances.has_unknown_hooks(kind):
                trust.try_round_trip(obj, self._copy, needed)
        except pickle.PicklingError:
            rebuilt[kind] = before
            raise
        self._tried.add(kind)
        return True

    def _copy(self, value: Any) -> Any:
        _, pieces, buffers, _ = self._finish(self._pickle_once(value, None)[0], [])
        return _TrialUnpickler(b"".join(pieces), buffers, self._definitions).load()

    def _measure(self, value: Any, even_if_large: bool) -> Measure:
        pickler = StatePickler(self._knowledge, pieces=None if even_if_large else _FewPieces())
        try:
            with _safe_recursion():
                payload = pickler.payload(value)
        except _LargeError:
            return Measure(LARGE_BYTES + 1, None)
        except Exception as error:
            return Measure(0, None, str(error) or type(error).__name__)
        finally:
            self._knowledge.spotter.take_spotted()
            pickler.release()
        size_bytes = _size_bytes(*payload[1], *payload[2])
        return Measure(size_bytes, digest(payload) if even_if_large or size_bytes <= LARGE_BYTES else None)

    def load(self, checkpoint: Any) -> Any:
        """Puts everything outside the instance back, and returns the state that was given to `save`."""
        _, stream, (_, _, preface, *buffers), _ = checkpoint
        groundwork, hashing, findings, *rest = pickle.loads(preface)
        if files := next(iter(rest), None):  # Format 35 has none.
            own_files.go_on(own_files.put_back(files))
        self._dependencies.remember(findings)
        ambient.Groundwork(*groundwork).lay([stream, *buffers])
        raw_descriptors.reserve(rest[1] if rest[1:] else [])  # Formats before 38 have none.
        self._survey(is_early=True)
        self._variables.measure_new()
        unpickler = StateUnpickler(stream, buffers, self._definitions)
        with sets.hashing_early([scopes.follow(path, self._definitions) for path in hashing]) as too_early:
            (state, variables, (settings, patches, *others)), findings = unpickler.load(), unpickler.load()
        layouts, outside, *rest = findings
        ids = rest[0] if rest else []  # Formats 35 and 36 have none.
        has_asked_early = bool(ids and LastingIds.by_address())
        LastingIds.keep([(id(it), number) for it, number in ids])
        if too_early or has_asked_early:
            sets.rehash(unpickler.memo.copy().values())
        self._variables.restore(Saved(*variables), self._definitions)
        sets.lay_out(layouts)
        self._ambient.restore(settings)
        ambient.patch(patches)
        self._library_tables.watch()
        self._library_tables.restore(others[1] if others[1:] else {})
        self._library_globals.start_afresh()
        if rest[1:]:  # Formats before 39 have none.
            descriptor_state.restore(rest[1])
        self._met = [each for each, _, _ in layouts], outside
        self.size_bytes = _size_bytes(stream, *buffers)
        return state


class _TrialUnpickler(StateUnpickler):
    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        return bytes if found is adopt else found  # A fork has no session.


def _lasting_ids(pickler: StatePickler) -> list[tuple[Any, int]]:
    """The objects that it has saved, and whose `id` the user's code has asked for."""
    if not (told := LastingIds.by_address()):
        return []
    memo = pickler.memo.copy()
    LastingIds.keep([(address, number) for address, number in told if address in memo or address != number])
    return [(memo[address][1], number) for address, number in told if address in memo]


def _size_bytes(*parts: Any) -> int:
    return sum(memoryview(part).nbytes for part in parts)


def _safe_recursion() -> contextlib.AbstractContextManager[None]:
    """The user's limit may be one for Python's frames, which the pickler's would overflow the stack to reach."""
    return _recursion_limit(min(sys.getrecursionlimit(), _DEEP_RECURSION_LIMIT))


@contextlib.contextmanager
def _recursion_limit(depth: int) -> Iterator[None]:
    limit = sys.getrecursionlimit()
    sys.setrecursionlimit(depth)
    # These count native calls apart, and allow too few. Each call that is left without having been entered adds one.
    extra_depth = range(depth - _NATIVE_DEPTH_OF_EARLY_3_12 if (3, 12) <= sys.version_info < (3, 12, 2) else 0)
    for _ in extra_depth:
        ctypes.pythonapi.Py_LeaveRecursiveCall()
    try:
        yield
    finally:
        for _ in extra_depth:
            ctypes.pythonapi.Py_EnterRecursiveCall(b"")
        sys.setrecursionlimit(limit)
