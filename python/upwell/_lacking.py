"""What a package answers when it is asked for a name that it does not have. See docs/from-ray.md."""

from __future__ import annotations

import importlib
from collections.abc import Callable
from typing import Any

_ONLY_AS_RAY = "air", "dask", "rllib", "train", "tune"


def fallback(package: str, *, on_demand: str, lacking: str) -> Callable[[str], Any]:
    """A module's `__getattr__`. `on_demand` are its submodules that are slow to import, and `lacking` are Ray's."""

    def find(name: str) -> Any:
        if name in on_demand.split():
            return importlib.import_module(f"{package}.{name}")
        if name in lacking.split():
            rays = package.replace("upwell", "ray", 1)
            if name in _ONLY_AS_RAY:
                raise AttributeError(f"Upwell has {rays}.{name} only under `upwell run`, by `import ray`.")
            raise AttributeError(f"Upwell does not support {rays}.{name}.")
        raise AttributeError(f"module {package!r} has no attribute {name!r}")

    return find
