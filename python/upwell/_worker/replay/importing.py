"""Makes each import an input stream of its step, since only a worker that lacks the module runs its code.

What that code reads would otherwise take the place of what the step reads later by the same function.
"""

from __future__ import annotations

import importlib._bootstrap
import threading
from collections.abc import Callable
from typing import Any

from upwell._core.process import process
from upwell._core.recording import Exemption, site_of
from upwell._native import Nondeterminism, Recorder
from upwell._worker.replay import native_reads


class _Importers(threading.local):
    """The input streams that a thread has left for imports, outermost first."""

    def __init__(self) -> None:
        self.ids: list[int] = []
        self.module: str | None = None
        self.done: dict[str, bool] = {}
        """The modules that the outermost has imported so far, and whether each has read any input."""


_importers = _Importers()
around_imports: list[Callable[[str | None, str | None], None]] = []
"""As any begins or ends, each is given the module whose code has been running, and the next. None is a step's own."""
after_imports: list[Callable[[dict[str, bool]], None]] = []
"""Each is called as an outermost import ends."""


def importer() -> int | None:
    """The input stream for which the calling thread is importing, if it is."""
    return _importers.ids[0] if _importers.ids else None


def _pass_to(module: str | None) -> None:
    last, _importers.module = _importers.module, module
    for listener in around_imports:
        listener(last, module)


def install() -> None:
    """At the lock that an import holds, so that no frame comes between a module and its importer."""
    manager = importlib._bootstrap._ModuleLockManager  # type: ignore[attr-defined]
    real_enter, real_exit = manager.__enter__, manager.__exit__

    def enter(self: Any) -> None:
        real_enter(self)
        self.upwell_exemption = Nondeterminism.set_exemption(Exemption.LOADING)
        Nondeterminism.set_exemption(max(self.upwell_exemption, Exemption.LOADING))
        if process.actor and not _importers.ids:  # What an import reads is taken to be its module.
            self.upwell_reads = native_reads.unseen()
            self.upwell_reads.__enter__()
        was_paused = Recorder.set_paused(False)  # Even then it draws from the step's generators.
        input_stream = Recorder.input_stream()
        Recorder.set_paused(was_paused)
        if input_stream:
            self.upwell_outer = Recorder.enter(input_stream.sibling(site_of("import", self._name)))
            _importers.ids.append(input_stream.id)
            self.upwell_importer = _importers.module
            _pass_to(self._name)

    def leave(self: Any, *args: Any) -> None:
        if hasattr(self, "upwell_outer"):
            _importers.done[self._name] = Recorder.has_inputs()
            Recorder.enter(self.upwell_outer)
            _importers.ids.pop()
            _pass_to(self.upwell_importer)
        if hasattr(self, "upwell_reads"):
            self.upwell_reads.__exit__(None, None, None)
        Nondeterminism.set_exemption(self.upwell_exemption)
        real_exit(self, *args)
        if _importers.done and not _importers.ids:
            done, _importers.done = _importers.done, {}
            for listener in after_imports:
                listener(done)

    manager.__enter__, manager.__exit__ = enter, leave
