"""A checkpoint's pickler, which decides what each object needs beyond an ordinary pickle."""

from __future__ import annotations

import collections
import gc
import io
import pickle
import sys
from collections.abc import Callable
from types import CellType, FunctionType
from typing import Any

from upwell._serialization import Pickler, custom_reducers
from upwell._worker import randomness
from upwell._worker.checkpoints import locks, quirks
from upwell._worker.checkpoints.arrays import SharedMemory
from upwell._worker.checkpoints.tensors import Tensors

_DICT_VIEWS: dict[type, Any] = {
    type(view(kind())): view
    for kind in (dict, collections.OrderedDict)
    for view in (kind.keys, kind.values, kind.items)
}
"""By its type, the method that makes each. cloudpickle would make it a view of a copy."""

first_reducers: list[Callable[[Any], Any]] = []
"""Each is asked about every object but those of the built-in types, and gives a reduction or `NotImplemented`."""


def _class_at(place: int) -> type:
    raise pickle.UnpicklingError("a checkpoint can be loaded only beside its actor's code")


class StateUnpickler(pickle.Unpickler):
    def __init__(self, stream: Any, buffers: list[bytearray], classes: list[type]) -> None:
        super().__init__(io.BytesIO(stream), buffers=buffers)
        self._classes = classes

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        return self._classes.__getitem__ if found is _class_at else found


class StatePickler(Pickler):
    def __init__(self, classes: list[type], shared: SharedMemory | None = None) -> None:
        super().__init__()
        self.arrays: list[Any] = []
        self._array_type = getattr(sys.modules.get("numpy"), "ndarray", None)
        self._shared = shared
        self._cells: dict[int, CellType] = collections.defaultdict(CellType)
        self._elsewhere = {id(cls): (_class_at, (place,)) for place, cls in enumerate(classes)} | randomness.names()
        """By their `id`, the objects that a restored actor finds in its process, and how."""
        self._tensors = Tensors() if "torch" in sys.modules else None

    def reducer_override(self, obj: Any) -> Any:
        if id(obj) in self._elsewhere:
            return self._elsewhere[id(obj)]
        if type(obj) in custom_reducers:
            return super().reducer_override(obj)
        for first in first_reducers:
            if (reduced := first(obj)) is not NotImplemented:
                return reduced
        if type(obj) in locks.REDUCERS:
            return locks.REDUCERS[type(obj)](obj)
        if self._shared and (reduced := self._shared.reduce(obj)) is not NotImplemented:
            return reduced
        if type(obj) is self._array_type:
            self.arrays.append(obj)
            return NotImplemented
        if type(obj) in _DICT_VIEWS:
            return _DICT_VIEWS[type(obj)], tuple(gc.get_referents(obj))
        if self._tensors and (reduced := self._tensors.reduce(obj)) is not NotImplemented:
            return reduced
        if (reduced := super().reducer_override(obj)) is not NotImplemented:
            return self._with_shared_cells(obj, *reduced) if type(obj) is FunctionType and obj.__closure__ else reduced
        kind: type = type(obj)
        reduce = quirks.reducer_for(kind)
        return reduce(obj) if reduce and kind not in self.dispatch_table else NotImplemented

    def _with_shared_cells(self, closure: Any, make: Any, arguments: Any, *rest: Any) -> Any:
        """cloudpickle makes a function around new, empty cells, and fills them later. So no two would share one."""
        return make, (*arguments[:-1], tuple(self._cells[id(cell)] for cell in closure.__closure__)), *rest
