"""An event loop that an actor's thread runs for itself goes on without turns, but takes one as each sleep ends.

So a replay sees its timers fire between the same calls. That is only until it is given work from outside, by a client
or another thread, since how often it sleeps is then a matter of timing.
"""

from __future__ import annotations

import functools
import sys
import weakref
from typing import Any

from upwell._worker.imports import when_imported
from upwell._worker.overlap.origins import Origin, origins
from upwell._worker.overlap.spawning import here

_WAYS_IN = "_start_serving", "run_in_executor", "call_soon_threadsafe"


def watch() -> None:
    when_imported("asyncio", _watch_ways_in)


@functools.cache
def intercept() -> None:
    when_imported("asyncio", _adapt)


def _adapt(asyncio: Any) -> None:
    sleep_for_real = asyncio.sleep

    @functools.wraps(sleep_for_real)
    def sleep(*args: Any, **keywords: Any) -> Any:
        """Any other loop is given the real coroutine, which a checkpoint knows."""
        strand, loop = here.strand, asyncio._get_running_loop()
        is_own = loop and strand and strand.thread and not strand.is_pooled and not hasattr(loop, "_upwell_is_open")
        if is_own and origins[sys._getframe(1).f_code.co_filename] is Origin.USER:
            return sleep_and_take_turn(strand, *args, **keywords)
        return sleep_for_real(*args, **keywords)

    async def sleep_and_take_turn(strand: Any, *args: Any, **keywords: Any) -> Any:
        strand.turns.set_free(strand)
        result = await sleep_for_real(*args, **keywords)
        strand.reach()
        strand.go_on()
        return result

    sleep.__module__ = asyncio.__name__  # It is pickled by that name.
    asyncio.sleep = sleep


def _watch_ways_in(asyncio: Any) -> None:
    for name in _WAYS_IN:
        setattr(asyncio.SelectorEventLoop, name, _opening(name, getattr(asyncio.SelectorEventLoop, name)))


def _opening(name: str, real: Any) -> Any:
    """An actor's own loop is left as it is. For any other, these frames are a library's."""

    def call(loop: Any, *args: Any, **keywords: Any) -> Any:
        loop._upwell_is_open = True
        if name == "run_in_executor" and (strand := here.strand):
            # Its executor's threads take no turns, so which locks it takes for their sake differs from run to run.
            loop._run_once = functools.partial(_run_once, weakref.ref(loop))
            strand.turns.loose.add(strand)
        return real(loop, *args, **keywords)

    class Method:
        def __get__(self, loop: Any, cls: Any = None) -> Any:
            return (real if hasattr(loop, "strand") else call).__get__(loop, cls)

    return Method()


def _run_once(reference: Any) -> None:
    type(loop := reference())._run_once(loop)
