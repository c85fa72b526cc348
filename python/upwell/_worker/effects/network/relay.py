"""An event loop in a thread of its own, which does an async actor's networking. Nothing on it is recorded."""

from __future__ import annotations

import _thread
import functools
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple


class Unconnected(NamedTuple):
    """Stands for a socket that a library connects by itself, and then gives to its loop."""

    connect: Callable[[], Awaitable[Any]]


@functools.cache
def loop() -> Any:
    import asyncio

    relay = asyncio.SelectorEventLoop()
    _thread.start_new_thread(relay.run_forever, ())
    return relay
