"""The datagrams of an async actor's loops. A replay sends none, and is given those that were received.

A socket that is still waiting when the replay is over has lost its answers with the old process. So it sends its last
datagrams again, as many as it had sent more than it had received.
"""

from __future__ import annotations

import _socket
import _thread
import collections
import contextlib
import errno
import functools
import os
import select
import selectors
import socket
import time
import weakref
from collections.abc import Callable, Container
from typing import Any

from upwell._core.process import process
from upwell._core.recording import recall, record, replayed, site_of, unrecorded
from upwell._native import Recorder
from upwell._worker.effects.network import conversations
from upwell._worker.effects.network.datagrams import cover_draw
from upwell._worker.patching import sites
from upwell._worker.replay import outside
from upwell._worker.replay.spawning import here

_MAX_UNANSWERED = 64
_REBIND_S = 0.05
_MAX_RECEIVED_BYTES = 16 << 20
"""Once this much is in the record, its sockets no longer keep an actor from having an image."""
_ENTRY_BYTES = 200
"""About what the record has for each, beside its content."""
_raw: Any = _socket.socket
_number_of = _socket.socket.fileno
"""To ask the socket itself would count as listening."""
_FOLLOWED, _SENT, _RECEIVED = (site_of("datagram", it) for it in ("followed", "sent", "received"))

_is_followed: weakref.WeakKeyDictionary[Any, bool] = weakref.WeakKeyDictionary()
unanswered: weakref.WeakKeyDictionary[Any, collections.deque[Callable[[], object]]] = weakref.WeakKeyDictionary()
"""The sends that a replay has left out."""
_options: weakref.WeakKeyDictionary[Any, dict[tuple[Any, ...], None]] = weakref.WeakKeyDictionary()
"""What each has been given by `setsockopt`, in order. The kernel does not tell which groups it has joined."""


class _Images:
    """An image holds no socket. A process that comes back in one makes others, with the same numbers and addresses."""

    def __init__(self) -> None:
        self.received_bytes = 0
        self.mailboxes: list[Any] = []
        self._left_out: list[tuple[Any, Any, Any]] = []
        """With their own addresses and their peers'."""
        self._unbound: weakref.WeakKeyDictionary[Any, Any] = weakref.WeakKeyDictionary()
        """Each with the address that was in use when it came back."""
        self._watches: list[tuple[Any, selectors.SelectorKey]] = []

    needs_rest = True

    def before_snapshot(self) -> list[int]:
        if self.received_bytes < _MAX_RECEIVED_BYTES:
            return []
        for sock, is_followed in list(_is_followed.items()):
            if is_followed and _number_of(sock) >= 0 and sock.family in (socket.AF_INET, socket.AF_INET6):
                peer = None
                with contextlib.suppress(OSError):
                    peer = _raw.getpeername(sock)
                self._left_out.append((sock, self._unbound.get(sock) or _raw.getsockname(sock), peer))
        numbers = [_number_of(sock) for sock, _, _ in self._left_out]
        for mailbox in self.mailboxes:
            for key in filter(None, map((mailbox.get_map() or {}).get, numbers)):
                mailbox._selector.unregister(key.fd)
                self._watches.append((mailbox._selector, key))
        return numbers

    def after_snapshot(self, *, is_restored: bool) -> None:
        left_out, watches, self._left_out, self._watches = self._left_out, self._watches, [], []
        for sock, address, peer in left_out if is_restored else ():
            with contextlib.closing(_raw(sock.family, socket.SOCK_DGRAM, sock.proto)) as new:
                new.setblocking(sock.gettimeout() is None)
                for option in _options.get(sock, ()):
                    with contextlib.suppress(OSError):
                        new.setsockopt(*option)
                os.dup2(new.fileno(), _number_of(sock), inheritable=False)
            self._place(sock, address, peer)
        for epoll, key in watches:
            reads, writes = key.events & selectors.EVENT_READ, key.events & selectors.EVENT_WRITE
            epoll.register(key.fd, (select.EPOLLIN if reads else 0) | (select.EPOLLOUT if writes else 0))

    def _place(self, sock: Any, address: Any, peer: Any) -> None:
        try:
            if address[1]:
                _raw.bind(sock, address)
        except OSError as error:
            if not peer:  # One that has a peer is given an address as it connects.
                turns = self.mailboxes[0]._logical_thread.turns
                then = "It keeps trying." if error.errno == errno.EADDRINUSE else "That is another machine's address."
                turns.warn("datagrams", f"was recovered, but cannot receive datagrams at {address}: {error}. {then}")
                if error.errno == errno.EADDRINUSE:
                    self._unbound[sock] = address
                    _thread.start_new_thread(self._bind_when_free, (weakref.ref(sock),))
        if peer:
            with contextlib.suppress(OSError):
                _raw.connect(sock, peer)

    def _bind_when_free(self, reference: weakref.ref[Any]) -> None:
        with unrecorded():
            while (sock := reference()) and sock in self._unbound:
                try:
                    _raw.bind(sock, self._unbound[sock])
                except OSError as error:
                    if error.errno == errno.EADDRINUSE:
                        del sock
                        time.sleep(_REBIND_S)
                        continue
                self._unbound.pop(sock, None)


_images = _Images()


def descriptors() -> set[int]:
    """Of the sockets that are ready in a replay whenever they first were."""
    return {_number_of(sock) for sock, is_followed in list(_is_followed.items()) if is_followed}


def go_live(watched: Container[Any]) -> None:
    for sock in list(unanswered):
        if _number_of(sock) < 0:
            del unanswered[sock]
        elif _number_of(sock) in watched:
            _send_again(sock)


def _send_again(sock: Any) -> None:
    for send in unanswered.pop(sock, ()):
        with unrecorded(), contextlib.suppress(OSError):
            send()


def follows(sock: Any) -> bool:
    """Not if the other end may be the actor's own thread or child, which must be sent the same."""
    if (
        not (logical_thread := here.logical_thread)
        or not logical_thread.loop
        or sock.type != socket.SOCK_DGRAM
        or not Recorder.is_recording()
    ):
        return False
    if sock not in _is_followed:
        has_thread = any(it.thread and not it.is_pooled for it in list(logical_thread.turns.logical_threads.values()))
        _is_followed[sock] = replayed(_FOLLOWED, lambda: not has_thread and not conversations.may_die_too("localhost"))
    return _is_followed[sock]


def _carry_out(site: int, act: Callable[[], Any]) -> Any:
    try:
        with unrecorded():
            value = act()
    except OSError as error:
        record(site, error)
        raise
    return record(site, value)


def _outcome(entry: Any) -> Any:
    if isinstance(entry, OSError):
        raise entry
    return entry


def _sending(real: Any) -> Any:
    def send(sock: Any, data: Any, /, *args: Any) -> Any:
        if not follows(sock):
            return real(sock, data, *args)
        cover_draw(sock, _SENT, data)
        if not (past := recall(_SENT)):
            count = _carry_out(_SENT, lambda: real(sock, data, *args))
            outside.save(waits=False)
            return count
        count, left_out = _outcome(past[0]), unanswered.setdefault(sock, collections.deque(maxlen=_MAX_UNANSWERED))
        left_out.append(functools.partial(_send_by, weakref.ref(sock), real, bytes(data), *args))
        return count

    return send


def _send_by(reference: Any, real: Any, *args: Any) -> None:
    real(reference(), *args)


def _receiving(real: Any, *, has_buffer: bool) -> Any:
    def receive(sock: Any, /, *args: Any, **keywords: Any) -> Any:
        if not follows(sock):
            return real(sock, *args, **keywords)
        buffer = conversations.bytes_of(args[0] if args else keywords["buffer"]) if has_buffer else memoryview(b"")

        def act() -> tuple[Any, bytes]:
            value = real(sock, *args, **keywords)
            return value, bytes(buffer[: value[0] if type(value) is tuple else value]) if has_buffer else b""

        if not (past := recall(_RECEIVED)):
            _send_again(sock)
        value, content = _outcome(past[0]) if past else _carry_out(_RECEIVED, act)
        data = content if has_buffer else value[0] if type(value) is tuple else value
        _images.received_bytes += _ENTRY_BYTES + len(data)
        if not past:
            return value
        if content:
            buffer[: len(content)] = content
        if left_out := unanswered.get(sock):
            left_out.popleft()
        return value

    return receive


def _set_option(sock: Any, /, *option: Any) -> None:
    _raw.setsockopt(sock, *option)
    if sock.type == socket.SOCK_DGRAM:
        option = tuple(it if it is None or hasattr(it, "__index__") else bytes(it) for it in option)
        given = _options.setdefault(sock, {})
        given.pop(option, None)
        given[option] = None


def follow(mailbox: Any) -> None:
    _images.mailboxes.append(mailbox)
    _intercept()


@functools.cache
def _intercept() -> None:
    process.snapshot_hooks.append(_images)
    cls = socket.socket
    sites.replace(cls, "setsockopt", _set_option)
    for name in "send", "sendall", "sendto":
        sites.replace(cls, name, _sending(getattr(cls, name)))
    for name in "recv", "recvfrom", "recv_into", "recvfrom_into":
        sites.replace(cls, name, _receiving(getattr(cls, name), has_buffer=name.endswith("_into")))
