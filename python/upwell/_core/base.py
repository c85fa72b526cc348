"""The *base* is what every worker begins with: Python, NumPy and the pickler."""

from __future__ import annotations

import contextlib
import importlib
import sys

PACKAGES = "cloudpickle", "numpy"


def preload_numpy() -> None:
    with contextlib.suppress(Exception):  # It may be absent, or half way through an upgrade.
        importlib.import_module("numpy.random")


def versions() -> str:
    """Those that this process has loaded, or else would."""
    return ", ".join([f"Python {sys.version.split()[0]}", *(f"{name} {_version_of(name)}" for name in PACKAGES)])


def _version_of(name: str) -> str | None:
    if module := sys.modules.get(name):
        return getattr(module, "__version__", None)
    from importlib import metadata  # It is slow to import, but far less so than NumPy.

    return next((it.version for it in metadata.distributions(name=name)), None)
