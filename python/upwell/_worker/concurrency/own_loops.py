"""An event loop that an actor's thread runs for itself has its `rounds` recorded while they can be.

After that it goes on without turns, but takes one as each sleep ends.
So a replay sees its timers fire between the same calls. That is only until it is given work from outside, by a client
or another thread, since how often it sleeps is then a matter of timing.
"""

from __future__ import annotations

import functools
import sys
from typing import Any

from upwell._worker.concurrency.rounds import Rounds
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.patching.user_code import Origin, origins
from upwell._worker.replay import escapes
from upwell._worker.replay.spawning import here

_WAYS_IN = "_start_serving", "run_in_executor", "call_soon_threadsafe"


def watch() -> None:
    when_imported("asyncio", _watch_ways_in)


@functools.cache
def intercept() -> None:
    when_imported("asyncio", _adapt)


def _rounds_of(loop: Any) -> Rounds | None:
    rounds = getattr(loop, "_upwell_rounds", None)
    return None if not rounds or rounds.is_loose else rounds


def _adapt(asyncio: Any) -> None:
    sleep_for_real = asyncio.sleep

    @functools.wraps(sleep_for_real)
    def sleep(*args: Any, **keywords: Any) -> Any:
        """Any other loop is given the real coroutine, which a checkpoint knows."""
        logical_thread, loop = here.logical_thread, asyncio._get_running_loop()
        is_own = (
            loop
            and logical_thread
            and logical_thread.thread
            and not logical_thread.is_pooled
            and not hasattr(loop, "_upwell_is_open")
        )
        if is_own and not _rounds_of(loop) and origins[sys._getframe(1).f_code.co_filename] is Origin.USER:
            return sleep_and_take_turn(logical_thread, *args, **keywords)
        return sleep_for_real(*args, **keywords)

    async def sleep_and_take_turn(logical_thread: Any, *args: Any, **keywords: Any) -> Any:
        logical_thread.turns.set_free(logical_thread)
        result = await sleep_for_real(*args, **keywords)
        logical_thread.reach()
        logical_thread.go_on()
        return result

    sleep.__module__ = asyncio.__name__  # It is pickled by that name.
    asyncio.sleep = sleep


def _watch_ways_in(asyncio: Any) -> None:
    for name in _WAYS_IN:
        setattr(asyncio.SelectorEventLoop, name, _opening(getattr(asyncio.SelectorEventLoop, name)))
    asyncio.SelectorEventLoop._run_once = _Round(asyncio.SelectorEventLoop._run_once)


def _opening(real: Any) -> Any:
    """An actor's own loop is left as it is. For any other, these frames are a library's."""

    def call(loop: Any, *args: Any, **keywords: Any) -> Any:
        loop._upwell_is_open = True
        if real.__name__ != "call_soon_threadsafe":
            loop._upwell_has_input = True
            if rounds := _rounds_of(loop):
                rounds.must_be_loose = True
        elif (rounds := _rounds_of(loop)) and (handle := rounds.post(sys._getframe(1), *args, **keywords)):
            return handle
        return real(loop, *args, **keywords)

    class Method:
        def __get__(self, loop: Any, cls: Any = None) -> Any:
            return (real if hasattr(loop, "logical_thread") else call).__get__(loop, cls)

    return Method()


class _Round:
    """Which locks a logical thread's own loop takes for its futures differs from run to run, so they count as a
    library's."""

    def __init__(self, real: Any) -> None:
        self._real = real

    def __get__(self, loop: Any, cls: Any = None) -> Any:
        is_own = loop is not None and (here.logical_thread or _rounds_of(loop)) and not hasattr(loop, "logical_thread")
        return functools.partial(self._run, loop) if is_own else self._real.__get__(loop, cls)

    def _run(self, loop: Any) -> None:
        escapes.note("a thread runs a loop of its own", lasts=True)
        logical_thread = here.logical_thread
        is_threads = (
            logical_thread
            and logical_thread.thread
            and not logical_thread.is_pooled
            and logical_thread.turns.is_recorded
        )
        if (
            logical_thread
            and is_threads
            and not hasattr(loop, "_upwell_rounds")
            and not hasattr(loop, "_upwell_has_input")
        ):
            loop._upwell_rounds = Rounds(loop, logical_thread)
        if (rounds := _rounds_of(loop)) and rounds.run():
            return
        if logical_thread and hasattr(loop, "_upwell_is_open"):
            logical_thread.turns.loose.add(logical_thread)
            if logical_thread.thread and not logical_thread.is_pooled:
                logical_thread.turns.set_free(logical_thread)
                logical_thread.turns.end_early_turn(logical_thread)
        self._real(loop)
