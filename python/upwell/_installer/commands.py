"""Tries a `py_executable` before any worker depends on it."""

from __future__ import annotations

import json
import os
import shlex
import shutil
import string
import sys
from typing import NamedTuple

from upwell._installer.tools import Shell
from upwell.exceptions import RuntimeEnvSetupError

_MARK = "upwell-probe:"
_PROBE = os.path.join(os.path.dirname(__file__), "probe", "__init__.py")


class Python(NamedTuple):
    words: list[str]
    """They start it."""
    prefix: str
    path: list[str]
    has_engine: bool


def probe(command: str, shell: Shell, engine: str) -> Python:
    """`engine` is the version of Upwell that it must have, if it has any."""
    failure = f"The py_executable {command!r} cannot run a worker"
    first, *rest = (string.Template(it).safe_substitute(shell.variables) for it in shlex.split(command))
    first = os.path.join(shell.directory, os.path.expanduser(first)) if os.sep in first else first
    search_path = os.pathsep.join([shell.variables.get("PATH", ""), os.path.dirname(sys.executable)])
    if not (program := shutil.which(first, path=search_path)):
        raise RuntimeEnvSetupError(f"{failure}: there is no program {first} on this node.")
    output = shell.run([program, *rest, _PROBE, _MARK], failure)
    if _MARK not in output:
        raise RuntimeEnvSetupError(f"{failure}: it did not run the script that it was given, as Python does.\n{output}")
    version, prefix, path, its_engine = json.loads(output.rpartition(_MARK)[2].splitlines()[0])
    if version != (ours := "{}.{}".format(*sys.version_info)):
        raise RuntimeEnvSetupError(f"{failure}: it is Python {version}, and the cluster runs {ours}.")
    if its_engine not in (None, engine):
        raise RuntimeEnvSetupError(f"{failure}: it has Upwell {its_engine}, and this node runs {engine}.")
    return Python([program, *rest], prefix, path, its_engine is not None)
