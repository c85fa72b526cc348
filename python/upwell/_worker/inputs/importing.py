"""Makes each import a branch of its step, since only a worker that lacks the module runs its code.

What that code reads would otherwise take the place of what the step reads later by the same function.
"""

from __future__ import annotations

import importlib._bootstrap
from typing import Any

from upwell._native import Recorder
from upwell._recording import site_of


def install() -> None:
    """At the lock that an import holds, so that no frame comes between a module and its importer."""
    manager = importlib._bootstrap._ModuleLockManager  # type: ignore[attr-defined]
    real_enter, real_exit = manager.__enter__, manager.__exit__

    def enter(self: Any) -> None:
        real_enter(self)
        was_paused = Recorder.set_paused(False)  # Even then it draws from the step's generators.
        branch = Recorder.branch()
        Recorder.set_paused(was_paused)
        if branch:
            self.upwell_outer = Recorder.enter(branch.sibling(site_of("import", self._name)))

    def leave(self: Any, *args: Any) -> None:
        if hasattr(self, "upwell_outer"):
            Recorder.enter(self.upwell_outer)
        real_exit(self, *args)

    manager.__enter__, manager.__exit__ = enter, leave
