"""Ours, and the modules that only Ray has."""

import importlib
from typing import Any

import upwell.util
from upwell._as_ray import absent

__all__ = upwell.util.__all__

# Importing a module sets it on its parent, which would later hide the function of the same name.
importlib.import_module(f"{__name__}.placement_group")
placement_group = upwell.util.placement_group

_find = absent.submodules_of(__name__, upwell.util)


def __getattr__(name: str) -> Any:
    if name == "PublicAPI":
        return _find("annotations").PublicAPI
    if name in ("disable_log_once_globally", "enable_periodic_logging", "log_once"):
        return getattr(_find("debug"), name)
    return _find(name)
