"""`select`, `poll` and selectors. What they find on the sockets of conversations is logged with those."""

from __future__ import annotations

import functools
import math
import select
import selectors
import weakref
from collections.abc import Callable
from select import POLLIN, POLLOUT, POLLPRI
from typing import Any

from upwell._worker.effects.network import conversations
from upwell._worker.patching import sites

_BY_PLACE = POLLIN, POLLOUT, POLLPRI
_BY_EVENT = {selectors.EVENT_READ: POLLIN, selectors.EVENT_WRITE: POLLOUT}
_SELECTORS = selectors.SelectSelector, selectors.PollSelector, selectors.EpollSelector
_real_select: Any = select.select
_real_poll = select.poll
_number_of: Callable[[Any], int] = selectors._fileobj_to_fd  # type: ignore[attr-defined]


def follow() -> None:
    def poll() -> Any:
        return _Poll() if conversations.is_any_open() else _real_poll()

    sites.replace(select, "select", _select)
    sites.replace(select, "poll", poll)
    sites.replace(selectors._BaseSelectorImpl, "_fileobj_lookup", _look_up)


def _find(thing: Any) -> tuple[int, Any]:
    """If it has no number, the real function has its own error for that."""
    try:
        return conversations.number_and_socket(thing, _number_of)
    except (OSError, ValueError):
        return -1, None


def _is_timeout(value: Any) -> bool:
    return value is None or (isinstance(value, int | float) and 0 <= value < math.inf)


def _select(*args: Any) -> Any:
    lists, timeout = args[:3], args[3] if args[3:] else None
    is_usual = conversations.is_any_open() and len(args) in (3, 4) and all(type(it) in (list, tuple) for it in lists)
    if not is_usual or not _is_timeout(timeout):
        return _real_select(*args)
    found = [[_find(thing) for thing in things] for things in lists]
    sockets = dict(pair for pairs in found for pair in pairs)
    numbers: Any = [[number for number, _ in pairs] for pairs in found]

    def bits(lists: Any) -> list[int]:
        sets = list(zip(_BY_PLACE, map(set, lists), strict=True))
        return [sum(bit for bit, members in sets if number in members) for number in sockets]

    ready = conversations.wait(
        [*sockets.values()], bits(numbers), timeout, lambda: bits(_real_select(*numbers, timeout))
    )
    if ready is None:
        return _real_select(*args)
    by_number = dict(zip(sockets, ready, strict=True))
    return tuple(
        [thing for thing, number in zip(things, its, strict=True) if by_number[number] & bit]
        for things, its, bit in zip(lists, numbers, _BY_PLACE, strict=True)
    )


class _Watched:
    """The sockets that a `poll` or a selector has been given."""

    def __init__(self) -> None:
        self._sockets: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()

    def add(self, number: int, sock: Any) -> None:
        if conversation := conversations.of(sock):
            conversation.is_number_shown = True
            self._sockets[number] = sock

    def wait(self, wanted: dict[int, int], timeout_s: Any, really: Callable[[], dict[int, int]]) -> Any:
        """The numbers that are ready, and for what, in the order in which they were given."""
        sockets = [self._sockets.get(number) for number in wanted]
        if not _is_timeout(timeout_s):
            sockets.append(None)

        def in_order() -> list[int]:
            found = really()
            return [found.get(number, 0) for number in wanted]

        ready = conversations.wait(sockets, [*wanted.values()], timeout_s, in_order)
        return ready and {number: bits for number, bits in zip(wanted, ready, strict=True) if bits}


class _Poll:
    def __init__(self) -> None:
        self._real, self._watched = _real_poll(), _Watched()
        self._wanted: dict[int, int] = {}

    def _number(self, thing: Any) -> Any:
        number, sock = _find(thing)
        self._watched.add(number, sock)
        return thing if number < 0 else number

    def register(self, thing: Any, events: int = POLLIN | POLLPRI | POLLOUT, /) -> None:
        self._real.register(number := self._number(thing), events)
        self._wanted[number] = events

    def modify(self, thing: Any, events: int, /) -> None:
        self._real.modify(number := self._number(thing), events)
        self._wanted[number] = events

    def unregister(self, thing: Any, /) -> None:
        self._real.unregister(number := self._number(thing))
        del self._wanted[number]

    def poll(self, timeout_ms: Any = None, /) -> list[tuple[int, int]]:
        timeout_s = timeout_ms
        if isinstance(timeout_ms, int | float):
            timeout_s = None if timeout_ms < 0 else timeout_ms / 1000
        ready = self._watched.wait(dict(self._wanted), timeout_s, lambda: dict(self._real.poll(timeout_ms)))
        return self._real.poll(timeout_ms) if ready is None else list(ready.items())


_real_look_up = selectors._BaseSelectorImpl._fileobj_lookup  # type: ignore[attr-defined]


def _look_up(selector: Any, thing: Any) -> Any:
    """Only a selector that is given such a socket is changed, so an event loop's is not slowed."""
    if isinstance(thing, int) or type(selector) not in _SELECTORS or not conversations.is_any_open():
        return _real_look_up(selector, thing)
    number, sock = conversations.number_and_socket(thing, functools.partial(_real_look_up, selector))
    if sock:
        if "select" not in vars(selector):
            selector._upwell_watched = _Watched()
            selector.select = functools.partial(_select_by, weakref.ref(selector))
        selector._upwell_watched.add(number, sock)
    return number


def _select_by(reference: Any, timeout: Any = None) -> Any:
    real = functools.partial(type(selector := reference()).select, selector, timeout)
    if not conversations.is_any_open():
        return real()

    def bits(events: int) -> int:
        return sum(bit for event, bit in _BY_EVENT.items() if events & event)

    keys = dict(selector._fd_to_key)
    wanted = {number: bits(key.events) for number, key in keys.items()}
    timeout_s = max(timeout, 0) if isinstance(timeout, int | float) else timeout
    ready = selector._upwell_watched.wait(wanted, timeout_s, lambda: {key.fd: bits(it) for key, it in real()})
    if ready is None:
        return real()
    return [(keys[number], sum(it for it, bit in _BY_EVENT.items() if found & bit)) for number, found in ready.items()]
