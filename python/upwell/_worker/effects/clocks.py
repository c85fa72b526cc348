"""Clocks and dates. A replay sleeps as long as the first run did, since its threads and children take real time."""

from __future__ import annotations

import dataclasses
import datetime
import functools
import sys
import time
from collections.abc import Callable
from types import FrameType
from typing import Any

from upwell._core.process import thread
from upwell._core.recording import replayed
from upwell._native import ClockReader, Recorder, TaskTurns
from upwell._worker.patching import sites
from upwell._worker.patching.native_types import set_attributes
from upwell._worker.patching.sites import Author
from upwell._worker.replay import escapes, locks
from upwell._worker.replay.spawning import here

_CLOCKS = {
    "time": time.CLOCK_REALTIME,
    "monotonic": time.CLOCK_MONOTONIC,
    "perf_counter": time.CLOCK_MONOTONIC,
    "process_time": time.CLOCK_PROCESS_CPUTIME_ID,
    "thread_time": time.CLOCK_THREAD_CPUTIME_ID,
}
_FORMATTERS = {"localtime": 0, "gmtime": 0, "ctime": 0, "asctime": 0, "strftime": 1}
"""Which argument of each is a time, and stands for the present if it is left out."""
_FOR_THEIR_CALLERS = "/timeit.py", "/sched.py"
"""The parts of the standard library that put monotonic time in what they return."""
_NS_PER_S = 1_000_000_000
_TIMEOUT = 0
"""In place of a site."""

before_sleep: Callable[[], object] = bool
sleep_instead: Callable[[float], bool] | None = None
"""Set by whoever schedules an actor's threads. It returns whether it has seen to the sleep."""
slept_s = 0.0
"""By this process's steps in all. A replay takes that long too."""


def install() -> None:
    readers = {}
    for name, clock in _CLOCKS.items():
        for suffix in "", "_ns":
            classify = functools.partial(_classify, name + suffix)
            reader = sites.replace(time, name + suffix, ClockReader(clock, bool(suffix), classify))
            readers[id(reader.__wrapped__)] = reader
    _replace_aliases(readers)
    _record_clock_gettime("clock_gettime", is_in_ns=False)
    _record_clock_gettime("clock_gettime_ns", is_in_ns=True)
    real = {name: getattr(time, name) for name in _FORMATTERS}
    for name, place in _FORMATTERS.items():
        _record_formatter(name, place, real["localtime"] if name in ("asctime", "strftime") else float)
    _record_datetime()
    _watch_sleep()


def _replace_aliases(readers: dict[int, Any]) -> None:
    """Or else the standard library's deadlines would go by a clock that leaps when a snapshot changes machines."""
    for name, module in list(sys.modules.items()):
        if name.partition(".")[0] in sys.stdlib_module_names:
            for alias, value in list(vars(module).items()):
                if id(value) in readers:
                    setattr(module, alias, readers[id(value)])


def _classify(name: str, frame: FrameType) -> int | None:
    """The standard library reads monotonic clocks for its timeouts, and those must go by the present."""
    is_for_its_caller = name in ("time", "time_ns") or frame.f_code.co_filename.endswith(_FOR_THEIR_CALLERS)
    if sites.is_by(frame, Author.ENGINE):
        return None
    if sites.is_by(frame, Author.STANDARD_LIBRARY) and not is_for_its_caller:
        return _TIMEOUT
    return sites.at(frame, name, depth=1)


def watch_timeouts() -> None:
    """As threads begin to take turns. A replay skips their waits, so its timeouts would run out at other places."""
    ClockReader.watch_timeouts(note_timeout)


def note_timeout() -> None:
    """For the function that is giving the present to the standard library."""
    logical_thread = here.logical_thread
    is_in_turn = not logical_thread.is_pinned if logical_thread else TaskTurns.are_on()
    if is_in_turn and locks.is_programs(sys._getframe(1).f_back):
        escapes.note("one of its timeouts goes by a clock that is not recorded")


def _record_clock_gettime(name: str, *, is_in_ns: bool) -> None:
    real = getattr(time, name)
    recorded = {clock: ClockReader(clock, is_in_ns, functools.partial(_classify, name)) for clock in _CLOCKS.values()}

    def read(clock: int, /) -> Any:
        if not (frame := sites.caller()):
            return real(clock)
        site = sites.at(frame, name, max(clock, -1), depth=1)  # A thread's clock has that one's ID in its number.
        return recorded[clock].at(site) if clock in recorded else replayed(site, lambda: real(clock))

    sites.replace(time, name, read)


def _record_formatter(name: str, place: int, from_seconds: Callable[[float], Any]) -> None:
    real = getattr(time, name)

    def format_time(*args: Any) -> Any:
        is_now = len(args) == place or (from_seconds is float and args == (None,))
        if is_now and (frame := sites.caller()):
            args = *args[:place], from_seconds(Recorder.wall_ns(sites.at(frame, name, depth=1)) // _NS_PER_S)
        return real(*args)

    sites.replace(time, name, format_time)


@dataclasses.dataclass(frozen=True)
class _ClassMethod:
    """As one that is built in, it is pickled by its class and its name, and has no `__func__`."""

    function: Any
    real: Any
    __self__: Any = None

    def __get__(self, _instance: Any, cls: Any) -> _ClassMethod:
        return self if self.__self__ else _ClassMethod(self.function, self.real, cls)

    @property
    def __call__(self) -> Any:
        """With no frame of its own, so that the function finds its caller."""
        return functools.partial(self.function, self.__self__)

    @property
    def __name__(self) -> Any:
        return self.function.__name__

    @property
    def __wrapped__(self) -> Any:
        """It has the signature."""
        return self.real.__get__(None, self.__self__)

    def __reduce__(self) -> tuple[Any, ...]:
        return getattr, (self.__self__, self.__name__)


def _record_datetime() -> None:
    """The class stays the same one, or else instances that were unpickled would be strangers to it."""
    real = dict(vars(datetime.datetime))

    def present(cls: Any, frame: FrameType | None, zone: Any) -> Any:
        """As Python's own, it calls a subclass's constructor, and none of its other methods."""
        microseconds = Recorder.wall_ns(sites.at(frame, "now", depth=1)) // 1000
        return real["fromtimestamp"](cls, microseconds / 1e6, zone)

    def now(cls: Any, tz: Any = None) -> Any:
        return present(cls, frame, tz) if (frame := sites.caller()) else real["now"](cls, tz)

    def utcnow(cls: Any) -> Any:
        if not (frame := sites.caller()):
            return sites.call_from(sys._getframe().f_back, real["utcnow"], cls)
        if sys.version_info >= (3, 12):
            sites.call_from(frame, real["utcnow"], datetime.datetime)  # It is deprecated, and says so.
        moment = present(datetime.datetime, frame, datetime.timezone.utc)
        return cls(*moment.timetuple()[:6], moment.microsecond, None)

    set_attributes(datetime.datetime, {it.__name__: _ClassMethod(it, real[it.__name__]) for it in (now, utcnow)})


def is_programs_sleep(top: FrameType) -> bool:
    return top.f_globals is globals() and top.f_code.co_name == "sleep" and locks.is_programs(top.f_back)


def _watch_sleep() -> None:
    real = time.sleep

    def sleep(seconds: float, /) -> None:
        global slept_s
        before_sleep()
        if not (sleep_instead and sleep_instead(seconds)):
            if TaskTurns.are_on() and is_programs_sleep(sys._getframe()):
                TaskTurns.leave()
            try:
                real(seconds)
            finally:
                if TaskTurns.are_on() and is_programs_sleep(sys._getframe()):
                    TaskTurns.take()
            slept_s += seconds if thread.run else 0

    sites.replace(time, "sleep", sleep)
