"""Names that Ray's libraries import from its core, but that Upwell has nothing for.

Importing Tune imports most of Ray, and each release imports other names. So any name can be imported from a stand-in,
and it is using the name that raises.
"""

from __future__ import annotations

import importlib
import importlib.util
from collections.abc import Callable
from typing import Any, NoReturn


def lacking(name: str) -> str:
    return f"Upwell does not support {name}. docs/ray-libraries.md in Upwell's documents lists what it does."


class _Absent(type):
    """The class of a class that can be named in annotations, in bases and after `except`, and nowhere else."""

    def _refuse(cls, *_args: Any, **_keywords: Any) -> NoReturn:
        raise NotImplementedError(lacking(f"{cls.__module__}.{cls.__qualname__}"))

    __call__ = __bool__ = __iter__ = __index__ = __float__ = __mul__ = __rmul__ = __add__ = __radd__ = _refuse

    def __getattr__(cls, name: str) -> Any:
        if name.startswith("_"):  # `typing` and `inspect` ask any class for such names.
            raise AttributeError(lacking(f"{cls.__module__}.{cls.__qualname__}.{name}"))
        return _absent(cls.__module__, f"{cls.__qualname__}.{name}")

    def __getitem__(cls, _parameters: Any) -> _Absent:
        return cls


_made: dict[tuple[str, str], _Absent] = {}


def _absent(module: str, name: str) -> _Absent:
    return _made.setdefault((module, name), _Absent(name, (Exception,), {"__module__": module}))


def names_of(module: str) -> Callable[[str], Any]:
    """The `__getattr__` of a stand-in."""

    def find(name: str) -> Any:
        if name.startswith("__"):
            raise AttributeError(name)
        return _absent(module, name)

    return find


def submodules_of(package: str, core: object = None) -> Callable[[str], Any]:
    """The `__getattr__` of a package whose modules Ray's own `import ray` would have loaded by now."""

    def find(name: str) -> Any:
        if name.startswith("__"):
            raise AttributeError(name)
        if name in getattr(core, "__all__", ()):
            return getattr(core, name)
        try:
            spec = importlib.util.find_spec(f"{package}.{name}")
        except ImportError as refusal:
            raise AttributeError(str(refusal)) from None
        if spec is None:
            raise AttributeError(lacking(f"{package}.{name}"))
        return importlib.import_module(spec.name)

    return find


class Partial:
    """A base for stand-ins of objects, which have only what the libraries need."""

    def __getattr__(self, name: str) -> NoReturn:
        raise AttributeError(lacking(f"{type(self).__module__}.{type(self).__name__}.{name}"))
