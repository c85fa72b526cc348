"""Instances of classes that have their own ideas about pickling.

Such hooks are written for a trip to another process or to a file, and often drop what was built since: a model, a
position, an environment's whole state. But an object of pure Python is just its attributes, so those are saved, and its
hooks are passed over. Where they have to be used, whatever they leave out is saved beside them.
"""

from __future__ import annotations

import collections
import contextlib
import copyreg
import dis
import enum
import functools
import inspect
import pickle
import sys
from collections.abc import Callable, Collection
from types import FunctionType
from typing import Any

from upwell._worker.checkpoint.pickle import origins

_CACHED_CLASSES = 1024
_CACHED_ATTRIBUTES = 16_384
_HEAP_TYPE, _IMMUTABLE_TYPE = 1 << 9, 1 << 8
_MAPPINGS = collections.OrderedDict, collections.defaultdict, dict
_BASES = object, list, set, collections.deque, *_MAPPINGS
_REDUCING = "__reduce__", "__reduce_ex__"
_HOOKS = *_REDUCING, "__getstate__", "__setstate__", "__getnewargs__", "__getnewargs_ex__"
_LOSSY_HOOKS = "EzPickle.__getstate__", "Optimizer.__getstate__"
"""Of libraries that are otherwise known. Gymnasium's keeps only a constructor's arguments."""
_NEW = copyreg.__newobj__, copyreg.__newobj_ex__  # type: ignore[attr-defined]

is_trial = False
"""This is a fork that tries whether a pickle loads."""


class Way(enum.Enum):
    STOCK = enum.auto()
    ATTRIBUTES = enum.auto()
    HOOKS = enum.auto()
    ERROR = enum.auto()


@functools.lru_cache(_CACHED_CLASSES)
def way_for(kind: Any) -> Way:
    if issubclass(kind, BaseException):
        is_plain = not any(_is_in_python(kind, name) for name in _REDUCING) and not getattr(kind, "__slots__", None)
        is_builtin = native_base_of(kind).__module__ == "builtins" and not _is_in_python(kind, "__new__")
        return Way.ERROR if is_plain and (is_builtin or _is_in_python(kind, "__init__")) else Way.STOCK
    base = native_base_of(kind)
    is_wrapper = hasattr(kind, "__getattr__") and not hasattr(kind, "__setstate__")
    if (lossy := getattr(getattr(kind, "__getstate__", None), "__qualname__", None)) in _LOSSY_HOOKS:
        return Way.ATTRIBUTES if lossy.startswith("EzPickle") and base in _BASES else Way.HOOKS
    if origins.is_known(kind) or issubclass(kind, enum.Enum):
        return Way.HOOKS if is_wrapper and not issubclass(kind, enum.Enum) else Way.STOCK
    if base not in _BASES:
        return Way.HOOKS if kind.__dictoffset__ or is_wrapper or has_hooks(kind) else Way.STOCK
    if _is_in_python(kind, "__new__"):  # A library may keep a table of its instances, which no checkpoint holds.
        return Way.ATTRIBUTES if origins.is_users(kind) else Way.HOOKS
    return Way.ATTRIBUTES if base is not object or is_wrapper or has_hooks(kind) else Way.STOCK


def is_plain(kind: Any) -> bool:
    return (
        way_for(kind) is Way.STOCK
        and bool(kind.__dictoffset__)
        and native_base_of(kind) is object
        and not has_hooks(kind)
    )


def has_hooks(kind: type) -> bool:
    return any(_is_in_python(kind, name) for name in _HOOKS)


def has_loading_hooks(kind: type) -> bool:
    return any(_is_in_python(kind, name) for name in _HOOKS if name != "__getstate__")


def has_users_hooks(kind: type) -> bool:
    return any(_is_in_python(kind, name) and origins.is_users(getattr(kind, name)) for name in _HOOKS)


def has_unknown_hooks(kind: type) -> bool:
    hooks = [getattr(kind, name) for name in (*_HOOKS, "__new__") if _is_in_python(kind, name)]
    return not all(origins.is_known(hook) and not hook.__qualname__.startswith("EzPickle") for hook in hooks)


@functools.lru_cache(_CACHED_CLASSES)
def has_unknown_native_hooks(kind: Any) -> bool:
    def is_such(name: str) -> bool:
        owner = next((base for base in kind.__mro__ if name in vars(base)), object)
        return not _is_in_python(kind, name) and owner.__module__ != "builtins" and not origins.is_known(owner)

    return any(map(is_such, _HOOKS))


def _is_in_python(kind: type, method: str) -> bool:
    return type(getattr(kind, method, None)) is FunctionType


@functools.lru_cache(_CACHED_CLASSES)
def native_base_of(kind: Any) -> Any:
    """The class that says what an instance has beside its attributes."""
    while kind.__flags__ & (_HEAP_TYPE | _IMMUTABLE_TYPE) == _HEAP_TYPE and not _is_extension(kind):
        kind = kind.__base__
    return kind


def _base_of(obj: Any) -> Any:
    kind: Any = type(obj)
    return native_base_of(kind)


def _is_extension(kind: type) -> bool:
    """A `class` statement adds a word at most for each slot, and for a dict and weak references."""
    slots = vars(kind).get("__slots__", ())
    most_bytes = kind.__base__.__basicsize__ + 8 * (len([slots] if type(slots) is str else slots) + 2)  # type: ignore[union-attr]
    is_made_in_c = type(vars(kind).get("__new__")) is type(len) or "__module__" not in vars(kind)
    return is_made_in_c or kind.__basicsize__ > most_bytes


def attributes_of(obj: Any) -> dict[str, Any]:
    found = dict(object.__getattribute__(obj, "__dict__")) if type(obj).__dictoffset__ else {}
    for name in copyreg._slotnames(type(obj)):  # type: ignore[attr-defined]
        with contextlib.suppress(AttributeError):
            found[name] = object.__getattribute__(obj, name)
    return found


def _set_attributes(obj: Any, attributes: dict[str, Any]) -> None:
    slots = copyreg._slotnames(type(obj))  # type: ignore[attr-defined]
    for name, value in attributes.items():
        if name in slots:
            object.__setattr__(obj, name, value)
        else:
            object.__getattribute__(obj, "__dict__")[name] = value


def reduce_by_attributes(obj: Any) -> tuple[Any, ...]:
    """Loading it runs none of its class's code, so it is sure to load."""
    base, arguments, items = _base_of(obj), (), None
    if base in _MAPPINGS:
        items = list(base.items(obj))
    elif base is not object:
        items = list(base.__iter__(obj))
    if base in (collections.deque, collections.defaultdict):
        arguments = ((), obj.maxlen) if base is collections.deque else (obj.default_factory,)  # type: ignore[assignment]
    shared = object.__getattribute__(obj, "__dict__") if shares_its_dict(obj) else None
    return _blank, (type(obj), arguments), (shared, attributes_of(obj), items), None, None, _fill


def shares_its_dict(obj: Any) -> bool:
    """As after `self.__dict__ = self`, or `self.options = vars(parsed)`. Unpickling would give it a copy."""
    return bool(type(obj).__dictoffset__) and sys.getrefcount(object.__getattribute__(obj, "__dict__")) > 2


def reduce_plain(obj: Any) -> Any:
    """For a class of pure Python that has no hooks."""
    return reduce_by_attributes(obj) if sys.getrefcount(obj.__dict__) > 2 else NotImplemented


def _blank(kind: Any, arguments: tuple[Any, ...]) -> Any:
    base = native_base_of(kind)
    obj = base.__new__(kind)
    if arguments:
        base.__init__(obj, *arguments)
    return obj


def _fill(obj: Any, state: tuple[Any, dict[str, Any], list[Any] | None]) -> None:
    base, (shared, attributes, items) = _base_of(obj), state
    if shared is not None:
        object.__setattr__(obj, "__dict__", shared)
    _set_attributes(obj, attributes)
    for item in items or ():
        if base in _MAPPINGS:
            base.__setitem__(obj, *item)
        else:
            base.add(obj, item) if base is set else base.append(obj, item)


def ask_hooks(obj: Any) -> Any:
    """A common slip is a `__getstate__` that edits and returns `self.__dict__` itself. But this object lives on."""
    attributes: Any = object.__getattribute__(obj, "__dict__") if type(obj).__dictoffset__ else {}
    before, reduced = dict(attributes), obj.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    if type(reduced) is not tuple:
        return reduced
    make, arguments, state, *rest = (*reduced, None, None, None, None)[:6]
    if id(state) == id(attributes):
        state = dict(attributes)
        attributes.clear()
        attributes.update(before)
    return make, arguments, state, *rest


def makes_a_new_instance(obj: Any, reduced: Any) -> bool:
    """Rather than looking one up, or having a function of its own make it."""
    return type(reduced) is tuple and (reduced[0] is type(obj) or reduced[0] in _NEW)


def is_sure_to_load(reduced: Any) -> bool:
    """Even if its `__setstate__` fails, as long as all its attributes are saved."""
    return type(reduced) is tuple and reduced[0] in _NEW and len(reduced[1]) == 1


def left_out(obj: Any, reduced: Any) -> dict[str, Any]:
    """The attributes that this reduction does not carry as they are."""
    state = reduced[2] if type(reduced) is tuple and type(reduced[2]) is dict else {}
    return {name: it for name, it in attributes_of(obj).items() if name not in state or state[name] is not it}


def reduce_by_hooks(obj: Any, reduced: Any, rebuilt: Collection[str]) -> Any:
    """The attributes that are `rebuilt` are left to the hooks."""
    if type(reduced) is not tuple:
        return reduced
    make, arguments, state, items, pairs, set_state = reduced
    rest = {name: value for name, value in left_out(obj, reduced).items() if name not in rebuilt}
    is_whole = loads_without_hooks(obj, rebuilt)
    if is_whole and has_unknown_hooks(type(obj)) and not is_sure_to_load(reduced):
        make, arguments = _make_or_blank, (type(obj), make, arguments)
    whole = attributes_of(obj) if is_whole and hasattr(type(obj), "__setstate__") else None
    return make, arguments, (state, set_state, rest, whole), items, pairs, _set_state


def _make_or_blank(kind: Any, make: Callable[..., Any], arguments: tuple[Any, ...]) -> Any:
    """Hooks that have loaded one instance may refuse another's values. All of its attributes are set after this."""
    try:
        return make(*arguments)
    except Exception:
        if is_trial:
            raise
        return _blank(kind, ())


def loads_without_hooks(obj: Any, rebuilt: Collection[str]) -> bool:
    """If they fail."""
    return not rebuilt and _base_of(obj) is object


def may_drop_attributes(kind: Any) -> bool:
    """Whether it is a known library's, takes any attribute, and has its own idea of which to pickle."""
    is_stock = not has_hooks(kind) and all(getattr(kind, name) is getattr(object, name) for name in _REDUCING)
    is_exempt = issubclass(kind, enum.Enum | BaseException) or kind in copyreg.dispatch_table
    return bool(kind.__dictoffset__) and origins.is_known(kind) and not is_stock and not is_exempt


def added_attributes(obj: Any, users_names: Collection[str]) -> dict[str, Any]:
    """Those that a library's class knows nothing of, as after `table.source = "lab"`."""
    kind: Any = type(obj)
    return {
        name: value
        for name, value in object.__getattribute__(obj, "__dict__").items()
        if type(name) is str and (name[:1] != "_" or name in users_names) and not _is_own_attribute(kind, name)
    }


@functools.lru_cache(_CACHED_ATTRIBUTES)
def _is_own_attribute(kind: Any, name: str) -> bool:
    """Its hooks may have good reason to drop one of these, such as a cache or a window."""
    codes = [it.__code__ for base in kind.__mro__ for it in vars(base).values() if type(it) is FunctionType]
    uses = (each for code in codes if name in code.co_names for each in dis.get_instructions(code))
    return hasattr(kind, name) or any(each.opname == "STORE_ATTR" and each.argval == name for each in uses)


def with_attributes(reduced: Any, added: dict[str, Any]) -> Any:
    """`reduced` is from `ask_hooks`."""
    if type(reduced) is not tuple:
        return reduced
    make, arguments, state, items, pairs, set_state = reduced
    dropped = {name: value for name, value in added.items() if type(state) is not dict or name not in state}
    return (make, arguments, (state, set_state, dropped, None), items, pairs, _set_state) if dropped else reduced


def _set_state(obj: Any, saved: tuple[Any, Callable[[Any, Any], None] | None, dict[str, Any], Any]) -> None:
    state, set_state, rest, whole = saved
    if state is not None and (set_state := set_state or getattr(type(obj), "__setstate__", None)):
        try:
            set_state(obj, state)
        except Exception:
            if whole is None:
                raise
            rest = whole
    elif state is not None:
        for attributes in state if type(state) is tuple else [state]:
            _set_attributes(obj, attributes or {})
    _set_attributes(obj, rest)


def reduce_error(error: Any) -> tuple[Any, ...]:
    """Unpickling calls its constructor with the arguments that this gave its base's, which need not be the same."""
    kind, arguments, *rest = error.__reduce__()
    try:
        native_base_of(kind)(*arguments)
    except (TypeError, IndexError):  # They have been reworded, and the class is strict about them.
        fields = {name: getattr(error, name) for name, _ in inspect.getmembers(kind, inspect.ismemberdescriptor)}
        return _bare_error, (kind, arguments), fields | vars(error)
    return _error, (kind, arguments), *rest


def _bare_error(kind: Any, arguments: tuple[Any, ...]) -> Any:
    return native_base_of(kind).__new__(kind, *arguments)


def _error(kind: Any, arguments: tuple[Any, ...]) -> Any:
    base = kind
    while _is_in_python(base, "__init__"):
        base = base.__base__
    error = base.__new__(kind, *arguments)
    base.__init__(error, *arguments)
    return error
