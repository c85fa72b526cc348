"""Pickles values so that equal ones have equal digests, where their own pickles would not.

A replay's arguments and replies are compared with the first run's by digest. The digest itself sees through a pickle's
memo and the order of its sets and dicts. What is left is a pickle that holds more than its value: an address, a layout
in memory, bytes that were never written, or a trace of what else the process has done.
"""

from __future__ import annotations

import functools
import gc
import importlib
import itertools
import sys
import weakref
from types import BuiltinMethodType, MethodType, ModuleType
from typing import Any

from upwell._core.canonical import arrays, tensors
from upwell._core.canonical.forms import Reduced, Reducer, StandIn, compared_as, incidental

_CACHED_CLASSES = 1024
_GLOBAL_GENERATORS = {("random", "Random"): "_inst", ("numpy.random.mtrand", "RandomState"): "_rand"}


@functools.lru_cache(_CACHED_CLASSES)
def reducer_for(kind: type) -> Reducer | None:
    """None if this class's own pickles will do."""
    if (kind.__module__, kind.__name__) in _GLOBAL_GENERATORS:
        return _reduce_generator
    if kind is MethodType or kind is BuiltinMethodType:
        return _reduce_method
    if issubclass(kind, ModuleType) and kind is not ModuleType:
        return _reduce_module
    if kind is weakref.WeakSet:
        return _reduce_weak_set
    if kind is itertools.count and sys.version_info >= (3, 14):
        return _reduce_count
    if issubclass(kind, set | frozenset):
        is_stock = kind.__reduce__ in (set.__reduce__, frozenset.__reduce__)
        return _reduce_set if is_stock and kind.__reduce_ex__ is object.__reduce_ex__ else None
    return arrays.reducer_for(kind) or (tensors.reducer_for(kind) if "torch" in sys.modules else None)


def _reduce_count(counter: Any, _: StandIn) -> Any:
    """Python 3.14 no longer pickles one. It holds its next value as an object, unless that is a small integer."""
    *value, step = (it for it in gc.get_referents(counter) if it is not itertools.count)
    return itertools.count, (value[0] if value else int(repr(counter).removeprefix("count(")[:-1]), step)


def _reduce_generator(generator: Any, _: StandIn) -> Any:
    """After `from random import choice`, a function would bring along a copy of its driver's generator."""
    home = type(generator).__module__
    module, name = sys.modules[home], _GLOBAL_GENERATORS[home, type(generator).__name__]
    return (getattr, (module, name)) if getattr(module, name) is generator else NotImplemented


def _reduce_method(method: Any, _: StandIn) -> Any:
    """After `from random import seed`, a function is to find what its worker's module has under that name."""
    kind = type(method.__self__)
    for (home, name), instance in _GLOBAL_GENERATORS.items():
        if kind.__name__ == name and getattr(sys.modules.get(home), instance, None) is method.__self__:
            module = sys.modules[home.removesuffix(".mtrand")]
            return (getattr, (module, method.__name__)) if hasattr(module, method.__name__) else NotImplemented
    return NotImplemented


def _reduce_module(module: Any, _: StandIn) -> Any:
    """cloudpickle knows only plain modules, and `torch.backends.cudnn` is not one."""
    is_importable = sys.modules.get(module.__name__) is module
    return (importlib.import_module, (module.__name__,)) if is_importable else NotImplemented


def _reduce_set(members: Any, stand_in: StandIn) -> Any:
    """A subclass pickles its members as a list, whose order would count."""
    kind, (listed,), *rest = members.__reduce__()
    return kind, (Reduced(compared_as(stand_in(frozenset(listed)), listed)),), *rest


def _reduce_weak_set(members: Any, _: StandIn) -> Any:
    return weakref.WeakSet, (frozenset(members),)


def definition(reduced: tuple[Any, ...]) -> tuple[Any, ...]:
    """Takes out of cloudpickle's reduction of a function or a class what depends on the process's past."""
    if len(reduced) > 2:
        attributes, slots = reduced[2]
        attributes.pop("__slotnames__", None)  # Cached when the first instance is pickled.
        if "__globals__" in slots:  # These are listed if they happen to have been imported, and in that order.
            slots["_cloudpickle_submodules"] = incidental(slots["_cloudpickle_submodules"])
        elif "__dataclass_fields__" in attributes:  # Its own making shows its defaults, with their addresses.
            attributes["__doc__"] = incidental(attributes.get("__doc__"))
    return reduced
