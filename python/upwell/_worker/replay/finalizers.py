"""Holds back the calls that finalizers make as the collector runs in the replay of an answered call.

When the collector runs is not recorded. If the first run had not come to those objects, their calls are new, and a call
that has been answered can do nothing new. So they are made as the actor's next new call begins.
"""

from __future__ import annotations

import functools
import gc
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from upwell._core.process import Attachment, attached, thread
from upwell._core.recording import recall, record, site_of
from upwell._core.serialization import detached, dumps
from upwell._native import Recorder

if TYPE_CHECKING:
    from upwell._native import ObjectRef, Run, Session

_HAS_CALLED = site_of("a finalizer has made a call")


def note_call() -> None:
    """As the first call ends in which a finalizer has made one. A replay holds nothing back from there on."""
    if Recorder.is_recording():
        record(_HAS_CALLED, None)


class HeldCalls:
    """For a plain actor that is being recovered."""

    def __init__(self) -> None:
        self._calls: list[Callable[[], object]] = []
        self._outer: Attachment | None = None
        self._is_over = False

    def begin_call(self, run: Run, *, may_hold: bool) -> bool:
        """Returns whether it has made any."""
        is_recording = Recorder.is_recording()
        self._is_over = self._is_over or (is_recording and recall(_HAS_CALLED) is not None)
        holds = may_hold and run.finished and is_recording and not self._is_over
        if holds != (self._on_collection in gc.callbacks):
            (gc.callbacks.append if holds else gc.callbacks.remove)(self._on_collection)
        if not self._calls or (run.finished and not self._is_over):
            return False
        calls, self._calls = self._calls, []
        for call in calls:
            call()
        return True

    def note_restored(self) -> None:
        """From a savepoint, which may be in a call that has been answered."""
        if self._on_collection not in gc.callbacks:
            gc.callbacks.append(self._on_collection)

    def _on_collection(self, phase: str, _info: object) -> None:
        if not (thread.run and thread.run.finished):
            return
        if phase == "start":
            session: Any = _HoldingSession(attached().session, self._calls)
            self._outer, thread.attachment = thread.attachment, attached()._replace(session=session)
        else:
            thread.attachment = self._outer


class _HoldingSession:
    """A finalizer that waits for such a call is given None."""

    def __init__(self, real: Session, calls: list[Callable[[], object]]) -> None:
        self._real, self._calls = real, calls

    def __getattr__(self, name: str) -> Any:
        return getattr(self._real, name)

    def submit(self, template: Any, args: Any, *rest: Any) -> ObjectRef[None]:
        return self._hold(self._real.submit, template, detached(args), *rest)

    def kill(self, *arguments: Any) -> ObjectRef[None]:
        return self._hold(self._real.kill, *arguments)

    def _hold(self, make: Callable[..., object], *arguments: Any) -> ObjectRef[None]:
        self._calls.append(functools.partial(make, *arguments))
        return self._real.put_code(dumps(None))
