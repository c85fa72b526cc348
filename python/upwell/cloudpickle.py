"""cloudpickle, with the serialisers of `util.register_serializer`. A ref that it pickles stays readable."""

from __future__ import annotations

import io
from pickle import HIGHEST_PROTOCOL, PicklingError, load, loads
from typing import IO, Any

import cloudpickle
from cloudpickle import list_registry_pickle_by_value, register_pickle_by_value, unregister_pickle_by_value

from upwell._core.serialization import custom_reducers

__all__ = [
    "DEFAULT_PROTOCOL",
    "CloudPickler",
    "Pickler",
    "PicklingError",
    "dump",
    "dumps",
    "dumps_debug",
    "list_registry_pickle_by_value",
    "load",
    "loads",
    "register_pickle_by_value",
    "unregister_pickle_by_value",
]

DEFAULT_PROTOCOL = HIGHEST_PROTOCOL


class Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    def reducer_override(self, obj: Any) -> Any:
        reduce = custom_reducers.get(type(obj))
        return reduce(obj) if reduce else super().reducer_override(obj)


CloudPickler = Pickler


def dump(obj: Any, file: IO[bytes], protocol: int | None = None, buffer_callback: Any = None) -> None:
    Pickler(file, protocol, buffer_callback).dump(obj)


def dumps(obj: Any, protocol: int | None = None, buffer_callback: Any = None) -> bytes:
    with io.BytesIO() as file:
        dump(obj, file, protocol, buffer_callback)
        return file.getvalue()


dumps_debug = dumps
