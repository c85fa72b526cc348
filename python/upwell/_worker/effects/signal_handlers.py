"""No replay would get a signal at the same point, so a run of its handler is nondeterminism: the process is saved after
it."""

from __future__ import annotations

import dis
import signal
from types import CodeType, FrameType
from typing import Any

from upwell._native import Nondeterminism, Spooler
from upwell._worker.patching import sites
from upwell._worker.patching.sites import Author

_IDLE_OPERATIONS = {"RESUME", "NOP", "LOAD_CONST", "RETURN_VALUE", "RETURN_CONST"}


class _Heard:
    """A library's counts only if it raises, as one for a time limit does. The others keep their own house."""

    def __init__(self, handler: Any, author: Author | None) -> None:
        self.handler, self._is_users = handler, author in (Author.USER, None)

    def __call__(self, number: int, frame: FrameType | None) -> None:
        try:
            self.handler(number, frame)
        except BaseException:
            Nondeterminism.note()
            raise
        if self._is_users:
            Nondeterminism.note()


def as_given(handler: Any) -> Any:
    return handler.handler if type(handler) is _Heard else handler


def _does_nothing(code: CodeType | None) -> bool:
    return code is not None and all(it.opname in _IDLE_OPERATIONS for it in dis.get_instructions(code))


def install() -> None:
    real_set, real_get, real_pause = signal.signal, signal.getsignal, signal.pause

    def set_handler(signalnum: int, handler: Any) -> Any:
        code = getattr(getattr(handler := as_given(handler), "func", handler), "__code__", None)
        author = sites.author_of(code.co_filename) if code else None
        is_heard = callable(handler) and handler is not signal.default_int_handler and author is not Author.ENGINE
        earlier = real_set(signalnum, _Heard(handler, author) if is_heard and not _does_nothing(code) else handler)
        if callable(handler):
            Spooler.note_handler(signalnum)
        return as_given(earlier)

    def pause() -> None:
        """Even an empty handler ends it."""
        real_pause()
        Nondeterminism.note()

    sites.replace(signal, "pause", pause)
    sites.replace(signal, "signal", set_handler)
    sites.replace(signal, "getsignal", lambda signalnum: as_given(real_get(signalnum)))
