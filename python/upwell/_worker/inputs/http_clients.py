"""HTTP requests by httpx and aiohttp, which have sockets of their own. One whose response is logged is not sent again.

A response is logged whole, once it has been read. One that was half read at the death is asked for again.
"""

from __future__ import annotations

import contextlib
import socket
import types
import zlib
from collections.abc import AsyncIterator, Generator, Iterator
from typing import Any

from upwell._native import Recorder
from upwell._recording import site_of, unrecorded
from upwell._worker.imports import when_imported
from upwell._worker.inputs import branches, outside, responses, sites
from upwell._worker.inputs.outside import Request

_EXTENSIONS = "http_version", "reason_phrase"


def install() -> None:
    when_imported("httpx", _adapt_httpx)
    when_imported("aiohttp", _adapt_aiohttp)


class _Exchange:
    def __init__(self, frame: Any, method: str, url: object, headers: object, body: bytes) -> None:
        """Headers may hold a secret that is not recorded, so only a request that can be repeated is known by them."""
        self._is_change, self._branch = method not in responses.SAFE_METHODS, Recorder.branch()
        what = method, str(url), zlib.crc32(body), self._is_change or headers
        self._request: Request | None = Request(site_of(sites.at(frame, "http"), what))
        self.past: tuple[Any, list[bytes]] | None = None
        """The head of the response, and the pieces of its body."""
        self.head: Any = None
        self._pieces: list[bytes] = []
        self._size_bytes = 0
        if self._request.is_logged:
            self.past, self._request = self._request.outcome(), None
        if self.past is None:
            outside.save_news()

    @contextlib.contextmanager
    def failing(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            self._end(outside.raised(error))
            raise
        except BaseException:
            self.end(is_whole=False)
            raise

    def add(self, piece: bytes) -> bytes:
        self._size_bytes += len(piece)
        if self._size_bytes <= responses.MAX_BODY_BYTES:
            self._pieces.append(bytes(piece))
        return piece

    def end(self, *, is_whole: bool = True) -> None:
        self._end((self.head, self._pieces) if is_whole and self._size_bytes <= responses.MAX_BODY_BYTES else None)

    def _end(self, entry: Any) -> None:
        def log(request: Request) -> None:
            if Recorder.is_recording():
                request.end(entry)
                outside.touch(self._size_bytes) if entry else outside.touch_unrecorded()
                if self._is_change:
                    outside.save()

        request, self._request = self._request, None
        if request:
            branches.run_as(self._branch, log, request) if self._branch else log(request)


@types.coroutine
def _unrecorded(awaitable: Any) -> Generator[Any, Any, Any]:
    """Other coroutines run while this one waits, and they are recorded."""
    steps = awaitable.__await__()
    resume, value = steps.send, None
    while True:
        try:
            with unrecorded():
                awaited = resume(value)
        except StopIteration as stop:
            return stop.value
        try:
            resume, value = steps.send, (yield awaited)
        except BaseException as error:
            resume, value = steps.throw, error


def _is_logged(host: str, headers: Any) -> bool:
    """A child of this process is started again, and must be sent the same."""
    is_large = int(headers.get("Content-Length", 0)) > responses.MAX_BODY_BYTES
    return not is_large and "Upgrade" not in headers and not responses.may_be_helper(host)


def _is_on_own_loop() -> bool:
    """An async actor's own loop records each time that it was woken, and a replay must wake it in the same way."""
    import asyncio

    return asyncio._get_running_loop() is not None and branches.has_own_loop()


def _adapt_httpx(httpx: Any) -> None:
    real, real_async = httpx.HTTPTransport.handle_request, httpx.AsyncHTTPTransport.handle_async_request

    class Stream(httpx.SyncByteStream, httpx.AsyncByteStream):  # type: ignore[misc]
        def __init__(self, exchange: _Exchange, live: Any) -> None:
            self._exchange, self._live = exchange, live

        def __iter__(self) -> Iterator[bytes]:
            if self._exchange.past:
                yield from self._exchange.past[1]
                return
            pieces = iter(self._live)
            while True:
                with self._exchange.failing(), unrecorded():
                    piece = next(pieces, None)
                if piece is None:
                    return
                yield self._exchange.add(piece)

        async def __aiter__(self) -> AsyncIterator[bytes]:
            if self._exchange.past:
                for piece in self._exchange.past[1]:
                    yield piece
                return
            pieces = aiter(self._live)
            while True:
                with self._exchange.failing():
                    piece = await _unrecorded(anext(pieces, None))
                if piece is None:
                    return
                yield self._exchange.add(piece)

        def close(self) -> None:
            self._exchange.end()
            if self._live:
                with unrecorded():
                    self._live.close()

        async def aclose(self) -> None:
            self._exchange.end()
            if self._live:
                await _unrecorded(self._live.aclose())

    def begin(frame: Any, request: Any) -> _Exchange:
        return _Exchange(frame, request.method, request.url, request.headers.raw, request.content)

    def respond(exchange: _Exchange, live: Any = None) -> Any:
        if live is None:
            assert exchange.past
            status, headers, extensions = exchange.past[0]
            return httpx.Response(status, headers=headers, stream=Stream(exchange, None), extensions=extensions)
        extensions = {name: value for name, value in live.extensions.items() if name in _EXTENSIONS}
        exchange.head, live.stream = (live.status_code, live.headers.raw, extensions), Stream(exchange, live.stream)
        return live

    def handle(self: Any, request: Any) -> Any:
        if not (asker := outside.asker()) or not _is_logged(request.url.host, request.headers):
            return real(self, request)
        request.read()
        if (exchange := begin(asker[0], request)).past:
            return respond(exchange)
        with exchange.failing(), unrecorded():
            return respond(exchange, real(self, request))

    async def handle_async(self: Any, request: Any) -> Any:
        if not (asker := outside.asker()) or not _is_on_own_loop() or not _is_logged(request.url.host, request.headers):
            return await real_async(self, request)
        await request.aread()
        if (exchange := begin(asker[0], request)).past:
            return respond(exchange)
        with exchange.failing():
            return respond(exchange, await _unrecorded(real_async(self, request)))

    sites.replace(httpx.HTTPTransport, "handle_request", handle)
    sites.replace(httpx.AsyncHTTPTransport, "handle_async_request", handle_async)


def _adapt_aiohttp(aiohttp: Any) -> None:
    """A response is recorded as it came on the wire, and a replay is given it on a socket that leads nowhere."""
    import asyncio

    real = aiohttp.BaseConnector.connect

    class Server(asyncio.Protocol):
        def __init__(self, pieces: list[bytes]) -> None:
            self._pieces = pieces

        def connection_made(self, transport: Any) -> None:
            self._transport = transport

        def data_received(self, _data: bytes) -> None:
            if pieces := self._pieces:
                self._pieces = []
                self._transport.write(b"".join(pieces))
                self._transport.write_eof()

    async def connect_again(connector: Any, request: Any, pieces: list[bytes]) -> Any:
        loop, (ours, theirs) = asyncio.get_running_loop(), socket.socketpair()
        await loop.create_connection(lambda: Server(pieces), sock=theirs)
        _, protocol = await loop.create_connection(connector._factory, sock=ours)
        protocol.force_close()
        return aiohttp.connector.Connection(connector, request.connection_key, protocol, loop)

    async def connect(self: Any, req: Any, *args: Any, **keywords: Any) -> Any:
        if not (asker := outside.asker()) or not _is_on_own_loop() or not _is_logged(req.url.host, req.headers):
            return await real(self, req, *args, **keywords)
        body = getattr(req.body, "_value", req.body)
        headers = list(req.headers.items())
        exchange = _Exchange(asker[0], req.method, req.url, headers, body if isinstance(body, bytes) else b"")
        if exchange.past:
            return await _unrecorded(connect_again(self, req, exchange.past[1]))
        with exchange.failing():
            connection = await _unrecorded(real(self, req, *args, **keywords))
        protocol = connection.protocol

        def end() -> None:
            vars(protocol).pop("data_received", None)
            exchange.end(is_whole=protocol._payload is not None and protocol._payload.is_eof())

        protocol._payload = None  # That of the last response.
        protocol.data_received = lambda data: type(protocol).data_received(protocol, exchange.add(data))
        connection.add_callback(end)
        return connection

    sites.replace(aiohttp.BaseConnector, "connect", connect)
