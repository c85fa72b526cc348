"""Pickles an actor's state so that it comes back exactly, or not at all."""

from __future__ import annotations

import collections
import copyreg
import gc
import io
import pickle
import sys
from types import CellType, FunctionType
from typing import TYPE_CHECKING, Any

from upwell._native import ObjectRef, adopt
from upwell._serialization import Pickler, custom_reducers
from upwell._worker import randomness
from upwell._worker.arrays import SharedMemory
from upwell._worker.tensors import Tensors

if TYPE_CHECKING:
    from upwell._native import Outgoing

_DICT_VIEWS: dict[type, Any] = {
    type(view(kind())): view
    for kind in (dict, collections.OrderedDict)
    for view in (kind.keys, kind.values, kind.items)
}
"""By its type, the method that makes each. cloudpickle would make it a view of a copy."""


def state_of(instance: Any) -> Any:
    """All that an actor is restored from."""
    own = instance.__upwell_save__() if hasattr(type(instance), "__upwell_save__") else instance
    return custom_reducers, own, randomness.save()


def revive(cls: Any, state: Any) -> Any:
    """The instance whose `state_of` this is."""
    reducers, instance, generators = state
    custom_reducers.update(reducers)
    if hasattr(cls, "__upwell_restore__"):
        saved, instance = instance, cls.__new__(cls)
        instance.__upwell_restore__(saved)
    randomness.restore(generators)  # Last, since restoring the rest may draw from them.
    return instance


def save(state: Any, code: ObjectRef[Any], classes: list[type]) -> Outgoing:
    """`classes` came with `code`. They are named by their place in it, rather than pickled again."""
    pickler = _StatePickler(classes)
    payload = pickler.payload(state)
    # Which arrays overlap is known only once all have been seen. Pickling every view with its base would spare this
    # second pass, but a small view may be all that is kept of a huge array.
    if shared := SharedMemory(pickler.arrays):
        payload = _StatePickler(classes, shared).payload(state)
    tag, pieces, buffers, refs = payload
    return tag, pieces, [code._id, *buffers], [code, *refs]


def code_of(checkpoint: Any) -> ObjectRef[Any]:
    return adopt(bytes(checkpoint[2][0]))


def load(checkpoint: Any, classes: list[type]) -> Any:
    _, stream, buffers, _ = checkpoint
    # Copies, since the actor will write to its arrays.
    return _StateUnpickler(stream, [bytearray(buffer) for buffer in buffers[1:]], classes).load()


def _class_at(place: int) -> type:
    raise pickle.UnpicklingError("a checkpoint can be loaded only beside its actor's code")


class _StateUnpickler(pickle.Unpickler):
    def __init__(self, stream: Any, buffers: list[bytearray], classes: list[type]) -> None:
        super().__init__(io.BytesIO(stream), buffers=buffers)
        self._classes = classes

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        return self._classes.__getitem__ if found is _class_at else found


class _StatePickler(Pickler):
    def __init__(self, classes: list[type], shared: SharedMemory | None = None) -> None:
        super().__init__()
        self.arrays: list[Any] = []
        self._array_type = getattr(sys.modules.get("numpy"), "ndarray", None)
        self._shared = shared
        self._cells: dict[int, CellType] = collections.defaultdict(CellType)
        self._places = {id(cls): place for place, cls in enumerate(classes)}
        self._tensors = Tensors() if "torch" in sys.modules else None

    def reducer_override(self, obj: Any) -> Any:
        if id(obj) in self._places:
            return _class_at, (self._places[id(obj)],)
        if type(obj) in custom_reducers:
            return super().reducer_override(obj)
        if self._shared and (reduced := self._shared.reduce(obj)) is not NotImplemented:
            return reduced
        if type(obj) is self._array_type:
            self.arrays.append(obj)
            return NotImplemented
        if type(obj) in _DICT_VIEWS:
            return _DICT_VIEWS[type(obj)], tuple(gc.get_referents(obj))
        if self._tensors and (reduced := self._tensors.reduce(obj)) is not NotImplemented:
            return reduced
        getstate = getattr(type(obj), "__getstate__", None)
        if getattr(getstate, "__qualname__", None) == "EzPickle.__getstate__":
            return _reduce_environment(obj)
        reduced = super().reducer_override(obj)
        if reduced is NotImplemented and type(getstate) is FunctionType and type(obj) not in self.dispatch_table:
            return _reduce_unharmed(obj)
        if reduced is not NotImplemented and type(obj) is FunctionType and obj.__closure__:
            return self._with_shared_cells(obj.__closure__, *reduced)
        return reduced

    def _with_shared_cells(self, cells: tuple[CellType, ...], make: Any, arguments: Any, *rest: Any) -> Any:
        """cloudpickle makes a function around new, empty cells, and fills them later. So no two would share one."""
        return make, (*arguments[:-1], tuple(self._cells[id(cell)] for cell in cells)), *rest


def _reduce_unharmed(obj: Any) -> Any:
    """A common slip is a `__getstate__` that edits and returns `self.__dict__` itself. But this object lives on."""
    attributes = getattr(obj, "__dict__", {})
    before, reduced = dict(attributes), obj.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    if type(reduced) is tuple and len(reduced) > 2 and reduced[2] is attributes:
        reduced = (*reduced[:2], dict(attributes), *reduced[3:])
        for added in attributes.keys() - before.keys():
            del attributes[added]
        attributes.update(before)
    return reduced


def _reduce_environment(environment: Any) -> tuple[Any, ...]:
    """Gymnasium's EzPickle keeps only the constructor's arguments, so its environments would silently start over.

    MuJoCo's model and data pickle in full, so there the attributes are the whole state. Other engines keep theirs where
    pickle cannot see it.
    """
    kind = type(environment)
    if not any(base.__name__ == "MujocoEnv" for base in kind.__mro__):
        raise pickle.PicklingError(f"pickling a {kind.__name__} would keep only its constructor's arguments")
    return copyreg.__newobj__, (kind,), vars(environment), None, None, _set_attributes  # type: ignore[attr-defined]


def _set_attributes(instance: Any, attributes: dict[str, Any]) -> None:
    vars(instance).update(attributes)
