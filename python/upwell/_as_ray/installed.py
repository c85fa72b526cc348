"""The Ray that the user has installed. Its libraries are loaded from its files, and its core never is."""

from __future__ import annotations

import functools
import importlib
import os
import re
import sys
from importlib.machinery import PathFinder
from typing import NamedTuple

from upwell._core import ray_libraries

OLDEST, NEWEST = (2, 53), (2, 61)
"""The ends of the range of releases that are tested."""
# Gains the use of another release of Ray's libraries; how many would work was not measured. Off because they use Ray's
# private names, which change. Set it to try a new release, on work that you can check. See journal/rays-libraries.md.
ANY_RELEASE = "UPWELL_UNTESTED_RAY"

_RANGE = "{}.{} to {}.{}".format(*OLDEST, *NEWEST)
_REQUIREMENT = f'"ray[tune,rllib]>={OLDEST[0]}.{OLDEST[1]},<{NEWEST[0]}.{NEWEST[1] + 1}"'


class Installed(NamedTuple):
    folder: str
    version: str
    commit: str

    @property
    def is_usable(self) -> bool:
        release = tuple(map(int, re.findall(r"\d+", self.version)[:2]))
        return OLDEST <= release <= NEWEST or bool(os.environ.get(ANY_RELEASE))


@functools.cache
def find() -> Installed | None:
    spec = PathFinder.find_spec("ray", [entry for entry in sys.path if not ray_libraries.is_folder(entry)])
    if spec is None or spec.origin is None:
        return None
    folder = os.path.dirname(spec.origin)
    try:
        with open(os.path.join(folder, "_version.py")) as file:
            fields = dict(re.findall(r'^(\w+) = "(.*)"$', file.read(), re.MULTILINE))
    except OSError:
        fields = {}
    return Installed(folder, fields.get("version", "of an unknown version"), fields.get("commit", ""))


def require(name: str) -> Installed:
    """For the sake of the module with this name."""
    found = find()
    if found is None:
        raise ModuleNotFoundError(
            f"Upwell runs {name} from Ray's own package, which is not installed: pip install {_REQUIREMENT}"
        )
    if not found.is_usable:
        raise ImportError(
            f"Upwell runs {name} from Ray {_RANGE}, and {found.folder} is Ray {found.version}. "
            f"Run pip install {_REQUIREMENT}, or set {ANY_RELEASE}=1 to try this one."
        )
    return found


_is_prepared = False


def prepare(found: Installed) -> None:
    """Does what the libraries count on Ray's own `import ray` to have done."""
    global _is_prepared
    if not _is_prepared:
        _is_prepared = True
        sys.path.append(os.path.join(found.folder, "thirdparty_files"))  # Ray ships psutil and colorama there.
        importlib.import_module("ray._private.log").generate_logging_config()
