"""Tells whether two versions of a class have the same attribute, whichever processes they are in."""

from __future__ import annotations

import contextlib
import gc
import types
from typing import Any

from cloudpickle import cloudpickle

from upwell._core.serialization import Pickler
from upwell._core.sources import ownership
from upwell._native import digest, pickle_simple


class _AttributePickler(Pickler):
    """Leaves out globals and the attributes of classes, which are compared apart. Its pickles are only hashed."""

    def reducer_override(self, obj: Any) -> Any:
        if issubclass(type(obj), type) and obj in cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS:
            return str, (cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS[obj],)
        if type(obj) is types.FunctionType and not cloudpickle._should_pickle_by_reference(obj):
            cells = list(map(cloudpickle._get_cell_contents, obj.__closure__ or ()))
            return list, ([obj.__code__],), [obj.__defaults__, obj.__kwdefaults__, cells]
        if _has_users_hook(type(obj)):  # It may change the object, which is in use.
            with contextlib.suppress(AttributeError):
                object.__getattribute__(obj, "__dict__")  # Or else Python might make it later.
            return list, (), gc.get_referents(obj)
        return super().reducer_override(obj)


def _has_users_hook(kind: type) -> bool:
    hooks = (getattr(kind, name, None) for name in ("__getstate__", "__reduce__", "__reduce_ex__"))
    files = (hook.__code__.co_filename for hook in hooks if type(hook) is types.FunctionType)
    return any(ownership.is_own(file, None) or ownership.is_unpacked(file) for file in files)


def digest_of(value: Any) -> bytes:
    return digest(pickle_simple(value) or _AttributePickler().payload(value))
