"""Upwell reports nothing about its use to anybody."""

from typing import Any

from upwell._as_ray import absent

__getattr__ = absent.names_of(__name__)


def usage_stats_enabled() -> bool:
    return False


def _record_nothing(*_args: Any, **_keywords: Any) -> None:
    pass


record_library_usage = record_extra_usage_tag = _record_nothing


class _TagKeys:
    def __getattr__(self, name: str) -> str:
        return name


TagKey = _TagKeys()
