"""Decorators with which libraries mark how stable their own names are. They change nothing about what they mark."""

from __future__ import annotations

from typing import Any


def _mark(*targets: Any, **_details: Any) -> Any:
    return targets[0] if targets else _mark


PublicAPI = DeveloperAPI = Deprecated = _mark
