"""Where `import ray` finds Upwell, and which code is of Ray's own libraries. See `_as_ray` for the rest."""

import os
import sys

_WITHIN_PACKAGE = os.path.join("_as_ray", "path")
_WITH_OWN_RECOVERY = frozenset({"air", "rllib", "train", "tune"})

FOLDER = os.path.join(os.path.dirname(os.path.dirname(__file__)), _WITHIN_PACKAGE)


def is_folder(entry: str) -> bool:
    """Whether this entry of a path is `FOLDER`, as any machine has it."""
    return entry.endswith(_WITHIN_PACKAGE)


def localised(path: list[str]) -> list[str]:
    """Another machine's path, with our folder in place of its own, since Upwell may be installed elsewhere here."""
    return [FOLDER if is_folder(entry) else entry for entry in path]


def has_own_recovery(cls: type) -> bool:
    """Whether a class is, or inherits from, one of a library that restores its actors itself."""
    return any(_is_of_library(base.__module__) for base in cls.__mro__)


def is_library_calling() -> bool:
    """Whether it was such a library's own code that called us. It looks after no actor that it did not make."""
    return _is_of_library(calling_module())


def calling_module() -> str:
    frame = sys._getframe()
    while frame.f_back and str(frame.f_globals.get("__name__")).startswith("upwell."):
        frame = frame.f_back
    return str(frame.f_globals.get("__name__"))


def _is_of_library(module: object) -> bool:
    package = str(module).split(".")[:2]
    return package[0] == "ray" and package[-1] in _WITH_OWN_RECOVERY
