"""HTTP requests. One whose response is in the log is not sent again, and needs no server.

A response is recorded as it is read, since it may be a stream that must be seen as it comes.
"""

from __future__ import annotations

import contextlib
import copy
import functools
import io
import os
import socket
import time
import weakref
import zlib
from collections.abc import Callable
from types import FrameType
from typing import Any, TypeVar

from upwell._core import procfs
from upwell._core.process import process
from upwell._core.recording import exempted, site_of, told, unrecorded
from upwell._native import Nondeterminism, Recorder
from upwell._worker.patching import sites
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.replay import children, entropy, outside, repeats
from upwell._worker.replay.outside import Request, Summary

T = TypeVar("T")

SAFE_METHODS = "GET", "HEAD", "OPTIONS"
_PIECE_BYTES = 1 << 20
SHORT_BODY_BYTES = 64 << 10
"""It is read and logged together with its head."""
MAX_BODY_BYTES = 64 << 20
"""A replay that wants more than this of one response asks for it again."""
_HELPER_START_S, _RETRY_S = 120.0, 0.05
_THIS_MACHINE = "localhost", "::1", "0.0.0.0"
_OWN_NAMES = "address", "gethostname", "getfqdn", "node"
"""What a replay has been told of the machine that it first ran on."""


def install() -> None:
    when_imported("http.client", _adapt)
    when_imported("urllib3.connectionpool", _adapt_pools)


def may_be_helper(host: str, port: int | None = None) -> bool:
    """Whether the server there may be a child of this process, or one of its own threads."""
    return (children.has_helpers(port) or children.listens_at(port)) and _is_this_machine(host)


def _is_this_machine(host: str) -> bool:
    if host in _THIS_MACHINE or host.startswith("127.") or host == socket.gethostname():
        return True
    return any((kind, host) in told for kind in _OWN_NAMES) or host in _own_addresses()


@exempted
@unrecorded()
def _own_addresses() -> set[str]:
    return procfs.own_addresses()


class _NoSocket:
    """Of a connection whose request is being held back."""

    def __getattr__(self, _name: str) -> Any:
        return lambda *_: None

    @functools.cached_property
    def _silence(self) -> io.FileIO:
        return io.FileIO(os.eventfd(0))

    def fileno(self) -> int:
        """A client may wait a moment for an early answer, as to `Expect: 100-continue`."""
        return self._silence.fileno()


class _Exchange:
    def __init__(self, frame: FrameType, connection: Any, method: str, url: str) -> None:
        self.method, self.place = method, sites.at(frame, "http")
        self.site = sites.at(frame, "http", connection.host, connection.port, connection._tunnel_host, method, url)
        self.has_begun = False
        self.held: list[bytes] | None = None
        """What an earlier attempt sent, and this one has not."""
        self.sent: list[bytes] | None = []
        """What this attempt has sent, unless that is too much to keep. A restore from an output snapshot resets its
        connection."""
        self._sent_bytes, self._restores = 0, outside.restores
        self.change = None if method in SAFE_METHODS else f"a {method} request to {connection.host}"
        self.checksum = 0
        self.is_for_helper = False
        """The server may be a child of this process. That is started again, and must be sent the same."""
        self.doubt: str | None = None
        """What to call it, if it is a change that an earlier attempt began."""

    def allow(self) -> None:
        """It is about to be sent."""
        doubt, self.doubt = self.doubt, None
        if doubt:
            repeats.allow(doubt)

    def send(self, piece: bytes, send: Callable[[bytes], None]) -> None:
        self._sent_bytes += len(piece)
        self.sent = self.sent if self._sent_bytes <= MAX_BODY_BYTES else None
        if self.sent is not None:
            self.sent.append(bytes(piece))
        try:
            send(piece)
        except OSError:
            if not self.go_on_as_replay():
                raise

    def go_on_as_replay(self) -> bool:
        """Its connection has failed. Returns whether that was a restore's doing, so that it is to be sent again."""
        was_restored, self._restores = self._restores != outside.restores, outside.restores
        if was_restored:
            self.held, self.doubt = self.held or self.sent, self.change
        return was_restored and self.held is not None


class _IdleConnections:
    """An image leaves out their sockets. A server may hang up between two requests anyway, and a replay has none."""

    def __init__(self) -> None:
        self.known: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
        self._left: list[Any] = []

    def before_snapshot(self) -> list[int]:
        connected = [it for it in self.known.values() if isinstance(it.sock, socket.socket)]
        self._left = [it for it in connected if it._HTTPConnection__state == "Idle" and not it.sock._io_refs]
        return [it.sock.fileno() for it in self._left if it.sock.fileno() >= 0]

    def after_snapshot(self, *, is_restored: bool) -> None:
        left, self._left = self._left, []
        for connection in left if is_restored else ():
            connection.sock.close()
            connection.sock = None


def _adapt(client: Any) -> None:
    connection_class, idle = client.HTTPConnection, _IdleConnections()
    process.snapshot_hooks.append(idle)
    put, send, get = connection_class.putrequest, connection_class.send, connection_class.getresponse

    def putrequest(self: Any, method: str, url: str, *args: Any, **keywords: Any) -> None:
        if isinstance(self.sock, _NoSocket):
            self.sock = None
        idle.known[id(self)], asker = self, outside.asker()
        self._upwell_exchange = asker and _Exchange(asker[0], self, method, url)
        put(self, method, url, *args, **keywords)

    def sending(self: Any, data: Any) -> None:
        exchange = getattr(self, "_upwell_exchange", None)
        if not exchange or not Recorder.is_recording():
            return send(self, data)  # type: ignore[no-any-return]
        if not exchange.has_begun:
            return begin(self, exchange, data)
        for piece in _pieces_of(data, self.blocksize):
            exchange.checksum = zlib.crc32(piece, exchange.checksum)
            if exchange.held is not None:
                exchange.held.append(bytes(piece))
            else:
                with unrecorded():
                    exchange.send(piece, functools.partial(send, self))

    def begin(self: Any, exchange: _Exchange, head: bytes) -> None:
        """Headers may hold a secret that is not recorded, so only a request that can be repeated is known by them."""
        exchange.has_begun = True
        exchange.site = site_of(exchange.site, exchange.method in SAFE_METHODS and zlib.crc32(head))
        exchange.is_for_helper = may_be_helper(self.host, self.port)
        is_watched = exchange.method not in SAFE_METHODS and not exchange.is_for_helper
        was_begun = is_watched and repeats.was_begun(exchange.site)
        exchange.doubt = exchange.change if was_begun else None
        differs = is_watched and repeats.differs(exchange.place, exchange.site)
        if (request := Request(exchange.site)).is_logged:
            request.outcome()
            if self.sock is not None:
                self.sock.close()
            exchange.held, self.sock = [head], _NoSocket()
        else:
            if differs:
                repeats.refuse_second_version()
            if is_watched and not was_begun:
                repeats.note_begun(exchange.site)
            if repeats.save_ahead(is_change=exchange.method not in SAFE_METHODS) and is_watched:
                exchange.doubt = exchange.change

            def send_head() -> None:
                exchange.allow()
                exchange.send(head, functools.partial(send, self))

            request.carry_out(send_head)

    def send_again(self: Any, exchange: _Exchange) -> Any:
        """By a connection of its own, since this one may have gone on to other requests."""
        exchange.allow()
        twin, deadline = copy.copy(self), time.monotonic() + _HELPER_START_S
        twin.sock = twin._upwell_exchange = twin._HTTPConnection__response = None
        while twin.sock is None:
            try:
                twin.connect()
            except Exception:
                if not exchange.is_for_helper or time.monotonic() > deadline:
                    raise
                time.sleep(_RETRY_S)
        with contextlib.closing(twin.sock):  # The response keeps it open.
            for piece in exchange.held or ():
                twin.sock.sendall(piece)
            response = client.HTTPResponse(twin.sock, method=exchange.method)
            response.begin()
        return response

    def getresponse(self: Any) -> Any:
        exchange, self._upwell_exchange = getattr(self, "_upwell_exchange", None), None
        if not exchange or not exchange.has_begun or not Recorder.is_recording():
            return get(self)
        again = functools.partial(send_again, self, exchange)
        if exchange.held is not None:
            self.sock = None
            connection_class.close(self)

        def take_over() -> Any:
            connection_class.close(self)
            return again

        stream = _Stream(exchange, again if exchange.held is not None else functools.partial(get, self), take_over)
        response = client.HTTPResponse(stream, method=exchange.method)
        response.begin()
        return response

    for name, replacement in ("putrequest", putrequest), ("send", sending), ("getresponse", getresponse):
        sites.replace(connection_class, name, replacement)


def _pieces_of(data: Any, size_bytes: int) -> Any:
    if hasattr(data, "read"):
        pieces = iter(lambda: data.read(size_bytes) or None, None)
        return (piece.encode("latin-1") if isinstance(piece, str) else piece for piece in pieces)
    try:
        return [memoryview(data)]
    except TypeError:
        return data


def _adapt_pools(pools: Any) -> None:
    """For HTTPS, urllib3 connects before it says what it wants."""
    real = pools.HTTPSConnectionPool._validate_conn

    def validate(self: Any, connection: Any) -> None:
        if not (asker := outside.asker()):
            return real(self, connection)  # type: ignore[no-any-return]
        outside.observe(sites.at(asker[0], "connect", self.host, self.port), lambda: real(self, connection))

    sites.replace(pools.HTTPSConnectionPool, "_validate_conn", validate)


class _Stream(io.RawIOBase):
    """The bytes of the first attempt's response, and then, if it begins the same, the rest of this attempt's."""

    def __init__(self, exchange: _Exchange, ask: Any, take_over: Callable[[], Any]) -> None:
        """`take_over` gives up the connection, and returns another way to `ask`."""
        self._exchange, self._take_over = exchange, take_over
        self._ask, self._is_change = ask, exchange.method not in SAFE_METHODS
        self._live: Any = None
        self._body_bytes = self._checksum = 0
        self._has_news = False
        request = Request(site_of(exchange.site, exchange.checksum))
        self._is_behind = request.is_logged
        is_watched = self._is_change and not exchange.is_for_helper
        differs = is_watched and repeats.differs(exchange.site, exchange.checksum)
        if request.is_logged:
            entry = request.outcome()
            if exchange.is_for_helper:
                with unrecorded(), contextlib.suppress(OSError):
                    self._live = ask()
        else:
            if differs:
                repeats.refuse_second_version()
            if is_watched:
                Nondeterminism.take_for_draw()  # A body may be made as it is sent.
            entry = request.carry_out(lambda: self._across_restores(self._read_head))
            if self._is_change:
                outside.save()
        self._unread, self._site, self._length = entry

    def _across_restores(self, read: Callable[[], T]) -> T:
        while True:
            try:
                return read()
            except Exception:
                if not self._exchange.go_on_as_replay():
                    raise
            self._live, self._ask, self._is_behind = None, self._take_over(), True

    def _read_head(self) -> tuple[bytes, int | None, int | None]:
        """Also returns the site of the rest, if there is any, and how long that is said to be."""
        live = self._live = self._ask()
        lines = [f"HTTP/{live.version / 10} {live.status} {live.reason}", *map(": ".join, live.getheaders()), "", ""]
        head = "\r\n".join(lines).encode("latin-1")
        if live.length is not None and live.length <= SHORT_BODY_BYTES and not live.chunked:
            return head + live.fp.read(live.length), None, None
        return head, site_of(entropy.real_urandom(8)), live.length

    def makefile(self, _mode: str) -> Any:
        """It stands in for the socket too."""
        return io.BufferedReader(self)

    def readable(self) -> bool:
        return True

    def fileno(self) -> int:
        return int(self._live.fileno()) if self._live else super().fileno()

    def readinto(self, buffer: Any) -> int:
        self._unread = memoryview(self._unread or (self._next_piece() if self._site else b""))
        piece, self._unread = self._unread[: len(buffer)], self._unread[len(buffer) :]
        buffer[: len(piece)] = piece
        return len(piece)

    def _next_piece(self) -> bytes:
        if self._body_bytes > MAX_BODY_BYTES:
            outside.touch_unrecorded()
            with unrecorded():
                piece = self._across_restores(self._read_live)
        elif (request := Request(self._site)).is_logged:
            piece, self._is_behind = request.outcome(), True
        else:
            piece, self._has_news = request.carry_out(lambda: self._across_restores(self._read_live)), True
        self._body_bytes, self._checksum = self._body_bytes + len(piece), zlib.crc32(piece, self._checksum)
        return piece

    def _read_live(self) -> bytes:
        if self._is_behind:
            self._live, self._is_behind = self._live or self._ask(), False
            seen = self._live.fp.read(self._body_bytes)
            if self._live.length != self._length or not Summary(self._body_bytes, self._checksum).matches(seen):
                outside.report_change("the response of a server")
                raise ConnectionResetError("a replay has read half of a response that the server no longer gives")
        return bytes(self._live.fp.read1(_PIECE_BYTES))

    def close(self) -> None:
        if not self.closed:
            super().close()
            if self._live:
                self._live.close()
            if self._has_news and self._is_change and Recorder.is_recording():
                outside.save()
