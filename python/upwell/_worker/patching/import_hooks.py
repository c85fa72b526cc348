"""Adapts a library if and when a worker's code imports it, since most workers need few of them."""

from __future__ import annotations

import collections
import importlib.util
import sys
from collections.abc import Callable
from importlib.machinery import ModuleSpec
from typing import Any

_pending: dict[str, list[Callable[[Any], None]]] = collections.defaultdict(list)


def when_imported(name: str, adapt: Callable[[Any], None]) -> None:
    if name in sys.modules:
        return adapt(sys.modules[name])
    _pending[name].append(adapt)
    if _WATCHER not in sys.meta_path:
        sys.meta_path.insert(0, _WATCHER)


class _Watcher:
    """Finds nothing itself, but learns when a module has been executed."""

    def __init__(self) -> None:
        self._finding: set[str] = set()

    def find_spec(self, name: str, path: object, target: object = None) -> ModuleSpec | None:
        if name not in _pending or name in self._finding:
            return None
        self._finding.add(name)
        try:
            spec: Any = importlib.util.find_spec(name)
        finally:
            self._finding.discard(name)
        if spec and spec.origin:
            spec.loader = _Loader(spec.loader)
        return spec  # type: ignore[no-any-return]


class _Loader:
    def __init__(self, loader: Any) -> None:
        self._loader = loader

    def exec_module(self, module: Any) -> None:
        module.__loader__ = module.__spec__.loader = self._loader
        self._loader.exec_module(module)
        for adapt in _pending.pop(module.__spec__.name, ()):
            adapt(module)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._loader, name)


_WATCHER = _Watcher()
