"""Makes each `ray.NAME` the very module that `upwell.NAME` is, so that there is one copy of every class."""

from __future__ import annotations

import importlib
import importlib.util
import sys
from importlib.machinery import ModuleSpec
from types import ModuleType


def install() -> None:
    # Importing a module sets it on its parent, which would hide the function `util.placement_group`.
    loaded = {name: module for name, module in list(sys.modules.items()) if name.startswith("upwell.")}
    sys.modules.update({name.replace("upwell", "ray", 1): module for name, module in loaded.items()})
    if _finder not in sys.meta_path:
        sys.meta_path.insert(0, _finder)


def _ours(name: str) -> str:
    return name.replace("ray", "upwell", 1)


class _Finder:
    def find_spec(self, name: str, path: object, target: object = None) -> ModuleSpec | None:
        # A worker's next program may have the real Ray.
        if not name.startswith("ray.") or not hasattr(sys.modules.get("ray"), "__upwell_version__"):
            return None
        return ModuleSpec(name, self) if importlib.util.find_spec(_ours(name)) else None  # type: ignore[arg-type]

    def create_module(self, spec: ModuleSpec) -> None:
        return None

    def exec_module(self, module: ModuleType) -> None:
        sys.modules[module.__name__] = importlib.import_module(_ours(module.__name__))


_finder = _Finder()
