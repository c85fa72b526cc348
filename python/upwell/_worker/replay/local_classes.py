"""Pickles an outcome that has a path or an error of one of a script's own classes.

No module has those, so `pickle` refuses them. But a replay has defined them again by the time that it reads the entry.
"""

from __future__ import annotations

import contextlib
import io
import os
import pickle
from typing import Any

from cloudpickle import cloudpickle


def dumps(entry: Any) -> bytes:
    with contextlib.suppress(Exception):
        return pickle.dumps(entry)
    _Pickler(stream := io.BytesIO()).dump(entry)
    return stream.getvalue()


class _Pickler(pickle.Pickler):
    def reducer_override(self, obj: Any) -> Any:
        is_path_or_error = isinstance(obj, type) and issubclass(obj, os.PathLike | BaseException)
        if not is_path_or_error or cloudpickle._should_pickle_by_reference(obj):
            return NotImplemented
        class_id = cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS.get(obj)
        return find, (class_id, obj.__base__, obj.__module__, obj.__qualname__)


def find(class_id: str | None, base: type, module: str, name: str) -> Any:
    """One that has never been sent anywhere has no ID, and is the latest of its name. If the request itself defined
    it, a new one stands in."""
    if sent := cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID.get(class_id or ""):
        return sent
    subclasses: list[type] = type.__subclasses__(base)
    named = [it for it in subclasses if (it.__module__, it.__qualname__) == (module, name)]
    return named[-1] if named else type(name.rpartition(".")[2], (base,), {"__module__": module, "__qualname__": name})
