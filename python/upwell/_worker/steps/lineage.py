"""Tells whether a re-run of a task, in another worker and at any later time, would have the code that this one has."""

from __future__ import annotations

import contextlib
import os
import signal
import sys
from typing import TYPE_CHECKING

from upwell._core import base
from upwell._core.code import Parcel
from upwell._core.errors import is_error
from upwell._core.sources import ownership
from upwell._native import Capturer
from upwell._worker.replay import own_modules

if TYPE_CHECKING:
    from upwell._core.process import Program, Sources
    from upwell._native import Run, Session

_NEUTRAL = frozenset({"pathspec", "threadpoolctl", "sitecustomize", "usercustomize", "apport_python_hook"})
"""These have no part in a result."""

_versions = ""
_hooks: set[str] = set()
"""What installers have Python load as it starts, such as `_distutils_hack`."""
_verdicts: dict[Sources | None, bool] = {}
_count_seen = 0


def note_base() -> None:
    """For the template."""
    global _versions
    _versions = base.versions()
    _hooks.update(name for name in sys.modules if name.startswith("_"))


def require_base(session: Session, run: Run) -> None:
    """For a re-run. On another base it might give other bytes, so it goes to another node, or waits for one."""
    if is_error(code := run.code()) or _has_base_of(program := Parcel.of(code).program):
        return
    warning = (
        f"A lost result of {run.label} cannot be computed again on node {session.node_id}, which has {_versions}. "
        f"Other nodes are tried. If none has {program.base}, it waits for you to start or restart one that has."
    )
    session.warn_once(run.driver, f"base:{run.label}", warning)
    Capturer(session).report_unfit()
    while True:  # Until the node kills this process.
        with contextlib.suppress(KeyboardInterrupt):
            signal.pause()


def _has_base_of(program: Program) -> bool:
    """One of the first release does not say."""
    return program.base in ("", _versions)


def is_code_kept(program: Program) -> bool:
    """Lineage has the code that came by value, and the program's own files. Any other package may be upgraded."""
    global _count_seen
    if _count_seen != len(sys.modules):
        _count_seen = len(sys.modules)
        _verdicts.clear()
    if (verdict := _verdicts.get(program.sources)) is None:
        modules = ((name, ownership.file_of(module)) for name, module in sys.modules.copy().items())
        verdict = _verdicts[program.sources] = all(_is_kept(name, file, program) for name, file in modules if file)
    return verdict and _has_base_of(program) and not program.environment.interpreter


def _is_kept(name: str, file: str, program: Program) -> bool:
    package = name.partition(".")[0]
    if package in base.PACKAGES or package in _NEUTRAL or package in _hooks or file.startswith(ownership.ENGINE_FOLDER):
        return True
    if file.startswith(ownership.STANDARD_FOLDER) and not ownership.is_among_packages(file):
        return True
    return ownership.is_unpacked(file) or own_modules.is_foreseen(os.path.abspath(file), program)
