"""Values to payloads and back. `_native.pyi` says what a payload is."""

from __future__ import annotations

import copyreg
import pickle
import sys
import types
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from cloudpickle import cloudpickle

from upwell._core import canonical, class_changes, classes, script_classes
from upwell._native import ObjectRef, adopt, pickle_simple, stand_in, unpickle_simple

if TYPE_CHECKING:
    from upwell._native import Outgoing

VALUE_TAG = 0
ERROR_TAG = 1  # The client knows this one too.
HIDDEN_ERROR_TAG = 2
"""The result of a generator that raised. It reads as None, and carries the error for the stream's reader."""

_PROTOCOL = 5
# A pickler's memo table never shrinks, and clearing a large one would tax every small value after it.
_REUSE_LIMIT_BYTES = 4096

custom_reducers: dict[type, Callable[[Any], tuple[Any, ...]]] = {}
"""What `util.register_serializer` has been told in this process."""

_ALIASED = cloudpickle._BUILTIN_TYPE_NAMES
_dump = pickle.Pickler.dump
_reduce_by_value = cloudpickle.Pickler.reducer_override


def _reduce_code(code: types.CodeType) -> tuple[Any, ...]:
    """cloudpickle 3.1.3 blanks the file's name, which would leave tracebacks without their files and lines."""
    make, fields = cloudpickle.Pickler.dispatch_table[types.CodeType](code)
    return make, tuple(code.co_filename if type(f) is str and f == "<dynamic-code>" else f for f in fields)


def _is_plainly_importable(definition: Any, module: Any) -> bool:
    """If so cloudpickle would send it by name too, but takes twenty calls to find that."""
    if type(module) is not str or cloudpickle._PICKLE_BY_VALUE_MODULES or definition in _ALIASED:
        return False
    return getattr(sys.modules.get(module), "__dict__", {}).get(definition.__qualname__) is definition


class Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Collects refs and out-of-band buffers. Built-in types never leave C, and so cost what plain pickle does."""

    is_for_code = False

    def __init__(self, pieces: list[Any] | None = None) -> None:
        self.pieces = [] if pieces is None else pieces
        self.buffers: list[pickle.PickleBuffer] = []
        self.refs: list[ObjectRef[Any]] = []
        super().__init__(types.SimpleNamespace(write=self.pieces.append), _PROTOCOL, self.buffers.append)

    def reducer_override(self, obj: Any) -> Any:
        kind = type(obj)
        if kind is ObjectRef:
            self.refs.append(obj)
            return adopt, (obj._id,)
        if kind is types.FunctionType or issubclass(kind, type):
            is_scripts = (module := getattr(obj, "__module__", None)) in script_classes.MODULES
            if not is_scripts and _is_plainly_importable(obj, module):
                return NotImplemented
            reduced = self._reduce_scripts(obj) if is_scripts else _reduce_by_value(self, obj)
            return reduced if reduced is NotImplemented else self._stamped(obj, canonical.definition(reduced))
        if kind is types.CodeType:
            return _reduce_code(obj)
        if custom_reducers and kind in custom_reducers:
            return custom_reducers[kind](obj)
        reduce = canonical.reducer_for(kind)  # type: ignore[arg-type]
        return reduce(obj, _stand_in_for) if reduce and kind not in copyreg.dispatch_table else NotImplemented

    def _reduce_scripts(self, obj: Any) -> Any:
        """By value, though a spawned child could import it."""
        if type(obj) is types.FunctionType:
            return self._dynamic_function_reduce(obj)
        script_classes.give_id(obj)
        return cloudpickle._dynamic_class_reduce(obj)

    def _stamped(self, obj: Any, reduced: Any) -> Any:
        if type(obj) is types.FunctionType or len(reduced) <= 2 or not (self.is_for_code or type(self) is Pickler):
            return reduced  # Other picklers send nothing.
        return *reduced[:2], class_changes.stamped(obj, reduced[2], is_code=self.is_for_code), *reduced[3:]

    def add(self, value: Any) -> None:
        """Writes a whole pickle. Those that follow share its memo, so one unpickler must load them in turn."""
        _dump(self, value)

    def payload(self, value: Any, tag: int = VALUE_TAG) -> tuple[int, list[Any], list[Any], list[ObjectRef[Any]]]:
        """Uses this pickler up."""
        _dump(self, value)
        return tag, self.pieces, [buffer.raw() for buffer in self.buffers], self.refs


def _stand_in_for(value: Any) -> bytes:
    return stand_in(dumps(value))


# Making a pickler costs more than using it. A list serves threads, and reducers that call back into us, alike.
_idle: list[Pickler] = []


def dumps(value: Any) -> Outgoing:
    if simple := pickle_simple(value):
        return simple
    try:
        pickler = _idle.pop()
    except IndexError:
        pickler = Pickler()
    _dump(pickler, value)
    pieces = pickler.pieces
    if len(pieces) > 1 or len(pieces[0]) > _REUSE_LIMIT_BYTES:
        return VALUE_TAG, pieces, [buffer.raw() for buffer in pickler.buffers], pickler.refs
    payload: Outgoing = pieces.pop()
    if pickler.buffers or pickler.refs:
        payload = VALUE_TAG, [payload], [buffer.raw() for buffer in pickler.buffers], pickler.refs[:]  # type: ignore[list-item]
        pickler.buffers.clear()
        pickler.refs.clear()
    pickler.clear_memo()
    pickler.globals_ref.clear()
    _idle.append(pickler)
    return payload


def loads(payload: Any) -> Any:
    """Unpickles any payload but a `Failure`."""
    if type(payload) is bytes:
        value = unpickle_simple(payload)
        return pickle.loads(payload) if value is NotImplemented else value
    return pickle.loads(payload[1], buffers=payload[2])


def read(payload: Any, source: classes.Source = classes.Source.GET) -> Any:
    """As `loads`, for the user's code, whose classes it must not spoil."""
    if type(payload) is bytes and (value := unpickle_simple(payload)) is not NotImplemented:
        return value
    return classes.load_from(source, pickle.loads if type(payload) is bytes else loads, payload)


def forwarded(payload: Any) -> Any:
    """An incoming payload, as an outgoing one."""
    if type(payload) is tuple:
        tag, stream, buffers, refs = payload
        return tag, [stream], buffers, refs
    return payload


def received(payload: Any) -> Any:
    """An outgoing payload, as it would come in."""
    if type(payload) is not tuple:
        return payload
    tag, pieces, buffers, refs = payload
    return tag, b"".join(pieces), list(map(bytes, buffers)), list(refs)


def detached(payload: Any) -> Any:
    """An outgoing payload that no longer points into the value that it was made from."""
    return forwarded(received(payload))


def unpicklable(what: str, error: Exception) -> TypeError:
    return TypeError(
        f"Could not serialize {what}: {error}. Create locks, files, sockets and the like where they are used, "
        "or give the class that holds them a __reduce__ method. util.inspect_serializability() finds them."
    )
