"""A checkpoint's pickler, which decides what each object needs beyond an ordinary pickle."""

from __future__ import annotations

import abc
import collections
import dataclasses
import enum
import functools
import io
import itertools
import mmap
import os
import pickle
import sys
from collections.abc import Callable, Collection
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any

from cloudpickle import cloudpickle

from upwell._core.canonical.forms import Reduced
from upwell._core.process import process
from upwell._core.serialization import Pickler, custom_reducers
from upwell._native import ObjectRef, Spotter, past_scalars
from upwell._remote.method import PendingCalls
from upwell._worker.checkpoint.pickle import (
    arrays,
    databases,
    files,
    instances,
    locks,
    origins,
    scopes,
    sentinels,
    standard,
    trust,
)
from upwell._worker.checkpoint.pickle.instances import Way
from upwell._worker.checkpoint.pickle.tensors import Tensors, reduce_event, reduce_stream
from upwell._worker.effects import randomness
from upwell._worker.effects.processes import segments
from upwell.actor import ActorHandle

Reducer = Callable[[Any], Any]

_CACHED_CLASSES = 1024
_PLAIN_METACLASSES = type, abc.ABCMeta, enum.EnumMeta

first_reducers: list[Reducer] = []
"""Each is asked about every object but those of the built-in types, and gives a reduction or `NotImplemented`."""

_REBUILT_IN_A_HANDLE = "_upwell_actor", "_upwell_interface", "_upwell_deterministic"
_REDUCERS: dict[type, Reducer] = {
    **locks.REDUCERS,
    **standard.REDUCERS,
    io.TextIOWrapper: files.reduce_text,
    **dict.fromkeys(files.BINARY, files.reduce_binary),
    mmap.mmap: files.reduce_map,
}


@dataclasses.dataclass
class Knowledge:
    """What one pickle of an actor has from those before it."""

    actor_class: type
    spotter: Spotter = dataclasses.field(default_factory=Spotter)
    """It has the paths of the objects that a restored actor finds in its process."""
    rebuilt: dict[type, set[str]] = dataclasses.field(default_factory=dict)
    """The attributes that cannot be saved, and for which their class's hooks are trusted."""
    passed_over: set[type] = dataclasses.field(default_factory=set)
    """The classes whose hooks have been asked, and have neither refused nor had anything to add."""
    asked: set[type] = dataclasses.field(default_factory=set)
    """Those whose hooks have been asked in a fork."""
    names: Collection[str] = ()
    """All that are in the actor's code."""
    may_hold_descriptors: bool = False
    may_resize_arrays: bool = False


class StateUnpickler(pickle.Unpickler):
    def __init__(self, stream: Any, buffers: list[Any], definitions: list[Any]) -> None:
        # Copies, since the actor will write to its arrays.
        super().__init__(io.BytesIO(stream), buffers=list(map(arrays.Buffer, buffers)))
        self._definitions = definitions

    def persistent_load(self, path: Any) -> Any:
        return id(path[0]) if type(path) is list else scopes.follow(path, self._definitions)


class StatePickler(Pickler):
    keeps_numbers = False
    """Those of open files. They are left out of a digest, which another process must match."""

    def __init__(
        self,
        knowledge: Knowledge,
        shared: arrays.SharedMemory | None = None,
        addresses: dict[int, tuple[int, Any]] | None = None,
        pieces: list[Any] | None = None,
    ) -> None:
        """`addresses` is the memo of an earlier pass. A number that is the `id` of something in it stays so."""
        spot = past_scalars(knowledge.spotter.spot)
        self.persistent_id = functools.partial(_spot_address, addresses, spot) if addresses else spot
        super().__init__(pieces)
        self.reducers: dict[type, Reducer | None] = {}
        """For each class that it has met."""
        self.code: list[Any] = []
        """The functions, classes and modules that it has met, and that have no path."""
        self.arrays: list[Any] = []
        self.holders: list[Any] = []
        """Objects of extensions, into which an array may look."""
        self.sets: list[Any] = []
        """Those of subclasses. The spotter has the rest."""
        self.outside: list[Any] = []
        """Files, maps and databases."""
        self.doubtful: dict[type, Any] = {}
        """The last instance of each class whose hooks may leave out what cannot be saved."""
        self.hooked: dict[Any, Any] = {}
        """And of each whose hooks must load it, and each class that a metaclass must make again."""
        self.unsure: list[Any] = []
        """Each native object that only its class's hooks can load. Those may do so for some values alone."""
        self._knowledge, self._shared = knowledge, shared
        self._cells: dict[int, CellType] = collections.defaultdict(CellType)
        self._elsewhere = randomness.names()
        self._tensors: Tensors | None = None

    def reducer_override(self, obj: Any) -> Any:
        kind = type(obj)
        if kind not in self.reducers:
            self.reducers[kind] = self._choose(kind)
        if id(obj) in self._elsewhere:
            return self._elsewhere[id(obj)]
        for first in first_reducers:
            if (reduced := first(obj)) is not NotImplemented:
                return reduced
        reduce = self.reducers[kind]
        return reduce(obj) if reduce else NotImplemented

    def release(self) -> None:
        """Its reducers refer to it, and the collector might not come for the whole state's worth of buffers."""
        self.reducers = dict.fromkeys(self.reducers)
        self._tensors = None
        self.clear_memo()

    def _choose(self, kind: Any) -> Reducer | None:
        if kind in custom_reducers:
            return super().reducer_override
        is_table = issubclass(kind, (_class("pandas", "DataFrame"), _class("pandas", "Series")))
        if is_table and self._shared and _copies_on_write(sys.modules["pandas"]):
            return self._reduce_table
        reducer, may_be_sentinel = _plan_for(kind)
        if may_be_sentinel:
            self._elsewhere |= sentinels.of_class(kind)
        elif reducer is instances.reduce_plain and self._knowledge.may_hold_descriptors:
            return trust.refuse_descriptors
        return getattr(self, reducer) if isinstance(reducer, str) else reducer

    def _reduce_as_value(self, obj: Any) -> Any:
        return super().reducer_override(obj)

    def _reduce_table(self, table: Any) -> Any:
        """The tables of pandas share memory only until one is written to, and their pickles forget which they are."""
        added = instances.added_attributes(table, self._knowledge.names)
        return instances.with_attributes(instances.ask_hooks(table.copy()), added)

    def _reduce_known(self, obj: Any) -> Any:
        added = instances.added_attributes(obj, self._knowledge.names)
        return instances.with_attributes(instances.ask_hooks(obj), added) if added else NotImplemented

    def _reduce_tensor(self, tensor: Any) -> Any:
        self._tensors = self._tensors or Tensors(self._shared)
        return self._tensors.reduce(tensor)

    def _note_module(self, module: ModuleType) -> Any:
        self.code.append(module)
        return super().reducer_override(module)

    def _note_holder(self, holder: Any) -> Any:
        self.holders.append(holder)
        return NotImplemented

    def _note_unsure(self, obj: Any) -> Any:
        self.unsure.append(obj)
        return NotImplemented

    def _reduce_outside(self, opened: Any) -> Any:
        self.outside.append(opened)
        if self.keeps_numbers and type(opened) is io.FileIO:
            return files.reduce_binary(opened, keeps_number=True)
        return _REDUCERS[type(opened)](opened)

    def _reduce_segment(self, segment: Any) -> Any:
        return segments.reduce_own(segment) or self._reduce_instance(segment)

    def _reduce_database(self, obj: Any) -> Any:
        if isinstance(obj, sys.modules["_sqlite3"].Cursor):
            return databases.reduce_cursor(obj)
        self.outside.append(obj)
        return databases.reduce_connection(obj)

    def _reduce_array(self, array: Any) -> Any:
        self.arrays.append(array)
        is_plain = type(array) is sys.modules["numpy"].ndarray
        if is_plain or not instances.has_hooks(type(array)):
            reduced = self._shared.reduce(array) if self._shared else NotImplemented
            if (reduced := arrays.reduce_alone(array) if reduced is NotImplemented else reduced) is not NotImplemented:
                return reduced
        if is_plain and self._knowledge.may_resize_arrays and array.flags.owndata and not array.dtype.hasobject:
            return arrays.reduce_owner(array)
        return NotImplemented if is_plain else instances.reduce_by_hooks(array, instances.ask_hooks(array), ())

    def _reduce_instance(self, obj: Any) -> Any:
        kind: Any = type(obj)
        known = self._knowledge
        if isinstance(obj, set | frozenset):
            self.sets.append(obj)
        if has_hooks := instances.has_hooks(kind):
            self.doubtful.pop(kind, None)
            self.doubtful[kind] = obj
        # The hooks by which the actor's own class is loaded can only have been written for its checkpoints.
        prefers_hooks = kind in known.rebuilt or (kind is known.actor_class and instances.has_loading_hooks(kind))
        may_pass_over = instances.way_for(kind) is Way.ATTRIBUTES and not prefers_hooks
        if may_pass_over and has_hooks and kind not in known.asked:
            known.asked.add(kind)
            if trust.are_hooks_needless(obj):
                known.passed_over.add(kind)
        if may_pass_over and (not has_hooks or kind in known.passed_over):
            return instances.reduce_by_attributes(obj)
        is_unasked = process.actor and process.actor.uses_gpu and kind is known.actor_class
        has_choice = is_unasked and kind not in known.rebuilt and instances.way_for(kind) is Way.ATTRIBUTES
        if has_choice and trust.may_hooks_change(obj):
            return instances.reduce_by_attributes(obj)
        # A fork for each instance would cost too much, so the first of its class answers for the rest.
        is_cleared = has_choice or kind in self.hooked
        reduced = instances.ask_hooks(obj) if is_cleared else trust.ask_needed_hooks(obj, known.actor_class)
        if instances.makes_a_new_instance(obj, reduced):
            if handles := [name for name, it in instances.left_out(obj, reduced).items() if trust.is_handle(name, it)]:
                known.rebuilt.setdefault(kind, set()).update(handles)
            elif may_pass_over:
                known.passed_over.add(kind)
                return instances.reduce_by_attributes(obj)
        if instances.has_unknown_hooks(kind) and not (kind is known.actor_class and instances.is_sure_to_load(reduced)):
            self.hooked[kind] = obj
            if kind not in known.rebuilt and not instances.loads_without_hooks(obj, ()):
                self.unsure.append(obj)
        elif instances.has_unknown_native_hooks(kind):
            self.unsure.append(obj)
        return instances.reduce_by_hooks(obj, reduced, known.rebuilt.get(kind, ()))

    def _reduce_definition(self, definition: Any) -> Any:
        self.code.append(definition)
        is_class = isinstance(definition, type)
        if origins.is_users(definition):
            # It has no path, so importing its module would not make it, even if it is there by its name now.
            reduce = cloudpickle._dynamic_class_reduce if is_class else self._dynamic_function_reduce
            reduced = reduce(definition)
        else:
            reduced = cloudpickle.Pickler.reducer_override(self, definition)
        if is_class and reduced is not NotImplemented and type(definition) not in _PLAIN_METACLASSES:
            self.hooked[definition.__module__, definition.__qualname__] = definition
        return reduced if is_class or reduced is NotImplemented else self._in_its_scopes(definition, *reduced)

    def _in_its_scopes(self, function: Any, make: Any, arguments: Any, state: Any, *rest: Any) -> Any:
        """cloudpickle makes a function around copies of its globals and its cells. So no two would share a variable."""
        (code, variables, name, defaults, _), has_path = arguments, self._knowledge.spotter.name_of
        module = sys.modules.get(function.__globals__.get("__name__"))
        if has_path(function.__globals__):
            variables, state[1]["__globals__"] = function.__globals__, {}
        elif module and vars(module) is function.__globals__ and function.__globals__["__name__"] != "__main__":
            variables, state[1]["__globals__"] = Reduced((vars, (module,))), {}
        cells = function.__closure__ and tuple(
            it if has_path(it) else self._cells[id(it)] for it in function.__closure__
        )
        return make, (code, variables, name, defaults, cells), state, *rest


def _spot_address(addresses: dict[int, tuple[int, Any]], spot: Reducer, obj: Any) -> Any:
    return [addresses[obj][1]] if type(obj) is int and obj in addresses else spot(obj)


@functools.lru_cache(_CACHED_CLASSES)
def _plan_for(kind: Any) -> tuple[Reducer | str | None, bool]:
    """Its reducer, or the name of the pickler's method that is. And whether a library may have sentinels of it."""
    if kind is FunctionType or issubclass(kind, type):
        return "_reduce_definition", False
    if kind in (ObjectRef, CodeType, itertools.count):
        return "_reduce_as_value", False
    if kind is ActorHandle or kind is PendingCalls:
        return _reduce_with_pending_calls, False
    if kind in _REDUCERS:
        return "_reduce_outside" if kind in (io.FileIO, mmap.mmap) else _REDUCERS[kind], False
    if issubclass(kind, ModuleType):
        return "_note_module", False
    if kind in cloudpickle.Pickler.dispatch_table:
        return None, False
    if kind.__module__ == "_csv" and kind.__name__ in ("reader", "writer"):
        return files.reduce_csv, False
    if issubclass(kind, (_class("_sqlite3", "Connection"), _class("_sqlite3", "Cursor"))):
        return "_reduce_database", False
    if issubclass(kind, _class("multiprocessing.connection", "Connection")):
        return files.refuse_pipe, False
    if kind is _class("multiprocessing.shared_memory", "SharedMemory"):
        return "_reduce_segment", False
    if kind is _class("multiprocessing.shared_memory", "ShareableList"):
        return instances.reduce_by_attributes, False
    if kind is _class("psutil", "Process"):
        return _reduce_process, False
    if issubclass(kind, _class("numpy", "ndarray")):
        return "_reduce_array", False
    if kind is _class("numpy", "void"):
        return arrays.reduce_record, False
    if issubclass(kind, _class("torch", "Tensor")):
        return "_reduce_tensor", False
    if kind is _class("torch.cuda", "Stream"):
        return reduce_stream, False
    if kind is _class("torch.cuda", "Event"):
        return reduce_event, False
    if kind.__module__ == "torch.nn.utils.parametrize" and kind.__name__.startswith("Parametrized"):
        return instances.reduce_by_attributes, False  # Its hooks refuse, since its class was made for it alone.
    if origins.package_of(kind.__module__) == "mujoco" and kind.__name__ in ("MjData", "MjModel"):
        return "_note_holder", False
    way, is_a_librarys = instances.way_for(kind), not origins.is_users(kind)
    if way is Way.ERROR:
        return instances.reduce_error, False
    if instances.is_plain(kind) and (not is_a_librarys or kind.__module__ == "argparse"):
        return instances.reduce_plain, False
    if way is Way.STOCK and instances.has_unknown_native_hooks(kind):
        return "_note_unsure", is_a_librarys
    if way is Way.STOCK and not issubclass(kind, set | frozenset):
        return "_reduce_known" if instances.may_drop_attributes(kind) else None, is_a_librarys
    return "_reduce_instance", is_a_librarys


def _reduce_process(process: Any) -> Any:
    """One that stands for this process must stand for the next."""
    return (type(process), ()) if process.pid == os.getpid() else NotImplemented


def _copies_on_write(pandas: Any) -> bool:
    return not pandas.__version__.startswith(("1.", "2.")) or getattr(pandas.options.mode, "copy_on_write", 0) is True


def _class(module: str, name: str) -> Any:
    """Or, if it has not been imported, what nothing is a subclass of."""
    return getattr(sys.modules.get(module), name, ())


def _reduce_with_pending_calls(obj: ActorHandle[Any] | PendingCalls) -> Any:
    """A handle that is sent elsewhere begins a count of its own, and a restored one must not."""
    if isinstance(obj, PendingCalls):
        return *obj.__reduce__(), {"_refs": obj._refs[:]}
    state = {name: it for name, it in vars(obj).items() if name not in obj._upwell_interface.methods}
    return *obj.__reduce__(), {name: it for name, it in state.items() if name not in _REBUILT_IN_A_HANDLE}
