"""Tells whether a re-run of a task, in another worker and at any later time, would have the code that this one has."""

from __future__ import annotations

import os
import sys
from typing import TYPE_CHECKING

from upwell._sources import ownership
from upwell._worker.inputs import own_modules

if TYPE_CHECKING:
    from upwell._process import Program, Sources

_ENGINES_OWN = frozenset({"pathspec", "threadpoolctl"})

_base: set[str] = set()
"""The packages with which every worker begins."""
_verdicts: dict[Sources | None, bool] = {}
_count_seen = 0


def note_base() -> None:
    """For the template."""
    _base.update(name for name in sys.modules if "." not in name)


def is_code_kept(program: Program) -> bool:
    """Lineage has the code that came by value, and the program's own files. Any other package may be upgraded."""
    global _count_seen
    if _count_seen != len(sys.modules):
        _count_seen = len(sys.modules)
        _verdicts.clear()
    if (verdict := _verdicts.get(program.sources)) is None:
        modules = ((name, ownership.file_of(module)) for name, module in sys.modules.copy().items())
        verdict = _verdicts[program.sources] = all(_is_kept(name, file, program) for name, file in modules if file)
    return verdict


def _is_kept(name: str, file: str, program: Program) -> bool:
    package = name.partition(".")[0]
    if package in _base or package in _ENGINES_OWN or file.startswith(ownership.ENGINE_FOLDER):
        return True
    if file.startswith(ownership.STANDARD_FOLDER) and not ownership.is_among_packages(file):
        return True
    return ownership.is_unpacked(file) or own_modules.is_foreseen(os.path.abspath(file), program)
