"""Upwell, under Ray's name."""

from typing import Any

import upwell
from upwell import *  # noqa: F403
from upwell._as_ray import modules

__all__ = upwell.__all__
__path__: list[str] = []
__upwell_version__ = upwell.__version__
__version__ = "2.61.0"
"""The release whose API this is. Libraries compare it with the oldest that they support."""


def __getattr__(name: str) -> Any:
    return getattr(upwell, name)


modules.install()
