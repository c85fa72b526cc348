"""Makes a traceback read the same in a replay.

An error that has passed through the engine has other frames there: nothing beneath a shim is run again, and a later
release has other lines. And any source file may have been edited, or be missing. So the engine's frames are left out,
and the rest are an input.
"""

from __future__ import annotations

import functools
import itertools
import linecache
import sys
import traceback
from collections.abc import Iterator
from traceback import FrameSummary, StackSummary, TracebackException
from types import FrameType, TracebackType
from typing import Any, TypeVar

from upwell._core.process import attached, process
from upwell._core.recording import replayed_aside, site_of
from upwell._native import Nondeterminism, Recorder, TaskContext
from upwell._worker import own_source
from upwell._worker.patching import sites
from upwell._worker.patching.native_types import set_attributes
from upwell._worker.patching.sites import Author

T = TypeVar("T")

_PLACE = "filename", "lineno", "name", "end_lineno", "colno", "end_colno"
_ARE_LOGGED = site_of("tracebacks are logged")
_IS_OLDER = site_of("tracebacks were not logged")

are_logged = True
"""False if this actor's history was begun by a release that did not record them."""


def install() -> None:
    real_extract_tb, real_extract_stack = traceback.extract_tb, traceback.extract_stack
    real_init, real_format = TracebackException.__init__, TracebackException.format

    def extract_tb(tb: TracebackType | None, limit: int | None = None) -> StackSummary:
        if (site := _site_of(tb)) is None:
            return real_extract_tb(tb, limit)
        return _first_frames(site, real_extract_tb(_past_engine(tb), limit))

    def extract_stack(f: FrameType | None = None, limit: int | None = None) -> StackSummary:
        stack = real_extract_stack(f or sys._getframe().f_back, limit)
        return _without_engine(stack) if _is_for_program(sys._getframe().f_back) else stack

    def init(self: Any, exc_type: Any, exc_value: Any, exc_traceback: Any, **options: Any) -> None:
        site = _site_of(exc_traceback)
        real_init(self, exc_type, exc_value, exc_traceback if site is None else _past_engine(exc_traceback), **options)
        if site is not None:
            self.stack = _first_frames(site, self.stack)
            self._upwell_site = site_of("text", site, type(exc_value).__name__)

    def format_lines(self: Any, **options: Any) -> Iterator[str]:
        lines, site = real_format(self, **options), getattr(self, "_upwell_site", None)
        return iter(_first(site, list(lines))) if site and _is_for_program(sys._getframe().f_back) else lines

    # They stay plain functions, since a compiler such as PyTorch's insists on that.
    traceback.extract_tb = functools.wraps(real_extract_tb)(extract_tb)
    traceback.extract_stack = functools.wraps(real_extract_stack)(extract_stack)
    sites.replace(TracebackException, "__init__", init)
    sites.replace(TracebackException, "format", format_lines)
    _watch_walks()


def begin_actor(*, was_constructed: bool) -> None:
    global are_logged
    are_logged = replayed_aside(_ARE_LOGGED, not was_constructed)


def _watch_walks() -> None:
    """Nothing can record what code makes of the frames if it follows a traceback into the engine by itself."""
    field = vars(TracebackType)["tb_next"]

    def follow(self: TracebackType) -> TracebackType | None:
        inner: TracebackType | None = field.__get__(self)
        if inner and sites.is_by(inner.tb_frame, Author.ENGINE) and _is_for_program(sys._getframe().f_back):
            Nondeterminism.note()
        return inner

    set_attributes(TracebackType, {"tb_next": property(follow, field.__set__, field.__delete__)})


def _is_for_program(frame: FrameType | None) -> bool:
    while frame and sites.is_by(frame, Author.STANDARD_LIBRARY):
        frame = frame.f_back
    is_programs = frame is not None and not sites.is_by(frame, Author.ENGINE)
    return is_programs and Recorder.is_recording() and not sites.is_importing(frame)


def _site_of(tb: TracebackType | None) -> int | None:
    """For a shim. It goes by the frames that lead to the engine. None if there is nothing to be recorded."""
    if tb is None or not _is_for_program(sys._getframe(1).f_back):
        return None
    own = itertools.takewhile(lambda it: not sites.is_by(it[0], Author.ENGINE), traceback.walk_tb(tb))
    return site_of("traceback", [(frame.f_code.co_name, line) for frame, line in own])


def _past_engine(tb: TracebackType | None) -> TracebackType | None:
    """A copy without the engine's frames, which must not count towards a limit."""
    links, copy = [], None
    if type(tb) is not TracebackType:  # A library's imitation has no real frames.
        return tb
    while tb:
        links += [] if sites.is_by(tb.tb_frame, Author.ENGINE) else [tb]
        tb = tb.tb_next
    for link in reversed(links):
        copy = TracebackType(copy, link.tb_frame, link.tb_lasti, link.tb_lineno or 0)
    return copy


def _without_engine(stack: StackSummary) -> StackSummary:
    return StackSummary(it for it in stack if sites.author_of(it.filename) is not Author.ENGINE)


def _first_frames(site: int, stack: StackSummary) -> StackSummary:
    stack = _without_engine(stack)
    places = [{name: getattr(it, name) for name in _PLACE if hasattr(it, name)} for it in stack]
    present = [(place, _line_at(place)) for place in places]
    if (first := _first(site, present)) == present:
        return stack
    return StackSummary(FrameSummary(**place, line=None if line == _line_at(place) else line) for place, line in first)


def _line_at(place: dict[str, Any]) -> str:
    return linecache.getline(place["filename"], place["lineno"] or 0)


def _first(site: int, present: T) -> T:
    """A task's history is an earlier release's if it has calls ahead, and no entry for this."""
    is_older = not are_logged if process.actor else replayed_aside(_IS_OLDER, Recorder.is_replaying())
    if is_older and Recorder.is_replaying():
        TaskContext(attached().session).report_divergence(own_source.OTHER_LINES)
    return replayed_aside(site, present)
