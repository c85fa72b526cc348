"""Logs httpx's requests at its transports."""

from __future__ import annotations

import contextlib
import functools
import zlib
from collections.abc import AsyncIterator, Iterator
from typing import Any

from upwell._core.recording import unrecorded
from upwell._worker.effects.network.http_exchanges import (
    StreamedExchange,
    is_logged,
    is_on_actors_loop,
    live_only,
)
from upwell._worker.effects.network.http_uploads import Upload
from upwell._worker.patching import sites
from upwell._worker.replay import outside, repeats
from upwell._worker.replay.outside import Summary

_EXTENSIONS = "http_version", "reason_phrase"
_IS_STREAMED = "upwell_is_streamed"


def adapt(httpx: Any) -> None:
    real, real_async = httpx.HTTPTransport.handle_request, httpx.AsyncHTTPTransport.handle_async_request
    Stream, (Body, WholeBody) = _response_stream(httpx), _request_streams(httpx)

    @contextlib.contextmanager
    def body_as(request: Any, pieces: Any) -> Iterator[None]:
        own = request.stream
        request.stream = Body(pieces) if pieces else own
        try:
            yield
        finally:
            request.stream = own  # A redirection sends it again.

    def begin(frame: Any, request: Any, upload: Upload) -> StreamedExchange:
        if upload.has_ended:
            request.stream = WholeBody(upload.take_ahead())
            request.read()
        rest = None if upload.has_ended else upload
        return StreamedExchange(frame, request.method, request.url, request.headers.raw, upload.state()[1], rest)

    def respond(exchange: StreamedExchange, live: Any = None, ask: Any = None) -> Any:
        if exchange.error:
            raise exchange.error
        if exchange.past:
            status, headers, extensions = exchange.past[0]
            return httpx.Response(status, headers=headers, stream=Stream(exchange, None, ask), extensions=extensions)
        extensions = {name: value for name, value in live.extensions.items() if name in _EXTENSIONS}
        exchange.head = live.status_code, live.headers.raw, extensions
        live.stream = Stream(exchange, live.stream, ask)
        exchange.log_head()
        return live

    def handle(self: Any, request: Any) -> Any:
        if not (asker := outside.asker()) or not is_logged(request.url, request.headers):
            return real(self, request)
        (upload := Upload(request.stream)).read_ahead()
        ask = upload.has_ended and functools.partial(real, self, request)
        if (exchange := begin(asker[0], request, upload)).past or exchange.error:
            upload.skip(exchange.sent or upload.state())
            return respond(exchange, ask=ask)
        with exchange.failing(), unrecorded(), body_as(request, None if upload.has_ended else upload):
            response = repeats.across_restores(
                functools.partial(real, self, request), exchange.change, upload.has_ended
            )
        return respond(exchange, response, ask)

    async def handle_async(self: Any, request: Any) -> Any:
        async def fetch(body: Any = None) -> Any:
            """Unless its user wants a stream, the body comes with the head, so no replay meets half of it."""
            with body_as(request, body):
                response = await real_async(self, request)
            if request.extensions.get(_IS_STREAMED) is False:
                async with contextlib.aclosing(response.stream) as pieces:
                    response.stream = httpx.ByteStream(b"".join([piece async for piece in pieces]))
            return response

        asker = outside.asker() if is_logged(request.url, request.headers) else None
        if not asker and not is_on_actors_loop():
            return await real_async(self, request)
        await (upload := Upload(request.stream)).read_ahead_async()
        exchange = begin(asker and asker[0], request, upload)
        ask = upload.has_ended and fetch
        if exchange.past or exchange.error:
            if exchange.sent:
                await upload.skip_async(exchange.sent)
            return respond(exchange, await live_only(None), ask)
        with exchange.failing():
            while True:
                with repeats.AcrossRestore(exchange.change, upload.has_ended):
                    return respond(exchange, await (live_only(fetch) if upload.has_ended else upload.feed(fetch)), ask)

    async def send(self: Any, request: Any, *, real: Any = httpx.AsyncClient.send, **options: Any) -> Any:
        request.extensions[_IS_STREAMED] = bool(options.get("stream"))
        return await real(self, request, **options)

    def closing(real: Any) -> Any:
        async def close(self: Any, *args: Any) -> None:
            await live_only(lambda: real(self, *args))

        return close

    sites.replace(httpx.HTTPTransport, "handle_request", handle)
    sites.replace(httpx.AsyncHTTPTransport, "handle_async_request", handle_async)
    sites.replace(httpx.AsyncClient, "send", send)
    for name in "aclose", "__aexit__":
        sites.replace(httpx.AsyncHTTPTransport, name, closing(getattr(httpx.AsyncHTTPTransport, name)))


def _response_stream(httpx: Any) -> Any:
    class Stream(httpx.SyncByteStream, httpx.AsyncByteStream):  # type: ignore[misc]
        """What the log has of a body, and then, if it begins the same, the rest of this attempt's."""

        def __init__(self, exchange: StreamedExchange, live: Any, ask: Any = None) -> None:
            self._exchange, self._live, self._ask = exchange, live, ask
            self._pieces: Any = None
            self._skipped = Summary(0, 0)
            self._across_restore = repeats.AcrossRestore(exchange.change, bool(ask))

        def _take_over(self, response: Any) -> None:
            self._live, self._pieces, self._skipped = response and response.stream, None, Summary(0, 0)
            status, *_ = self._exchange.past[0] if self._exchange.past else self._exchange.head
            if not response or response.status_code != status:
                raise self._lost()

        def _lost(self) -> Any:
            outside.report_change("the response of a server")
            return httpx.ReadError("a replay has read half of a response that the server no longer gives")

        def _past_logged(self, piece: bytes | None) -> bytes | None:
            """What is left of a live piece without the bytes that have been read already."""
            read, (size_bytes, checksum, _) = self._exchange.read_so_far(), self._skipped
            old = (piece or b"")[: read.size_bytes - size_bytes]
            skipped = Summary(size_bytes + len(old), zlib.crc32(old, checksum))
            if skipped != read and (piece is None or skipped.size_bytes == read.size_bytes):
                raise self._lost()
            new = piece and piece[len(old) :]
            self._skipped = Summary(skipped.size_bytes + len(new or b""), zlib.crc32(new or b"", skipped.checksum))
            return new

        def _read(self) -> bytes | None:
            while True:
                with self._across_restore:
                    if not self._live:
                        self._take_over(self._ask and self._ask())
                    self._pieces = self._pieces or iter(self._live)
                    while (piece := self._past_logged(next(self._pieces, None))) == b"":
                        pass
                    return piece
                self._live = None

        async def _read_async(self) -> bytes | None:
            while True:
                with self._across_restore:
                    if not self._live:
                        self._take_over(self._ask and await self._ask())
                    self._pieces = self._pieces or aiter(self._live)
                    while (piece := self._past_logged(await anext(self._pieces, None))) == b"":
                        pass
                    return piece
                self._live = None

        def __iter__(self) -> Iterator[bytes]:
            while True:
                if (request := self._exchange.next_piece()) and request.is_logged:
                    piece = request.outcome()
                else:
                    with self._exchange.reading(request), unrecorded():
                        piece = self._read()
                self._exchange.count(request, piece)
                if piece is None:
                    return
                yield piece

        async def __aiter__(self) -> AsyncIterator[bytes]:
            while True:
                if (request := self._exchange.next_piece()) and request.is_logged:
                    await live_only(None)
                    piece = request.outcome()
                else:
                    with self._exchange.reading(request):
                        piece = await live_only(self._read_async)
                self._exchange.count(request, piece)
                if piece is None:
                    return
                yield piece

        def close(self) -> None:
            self._exchange.close()
            if self._live:
                with unrecorded():
                    self._live.close()

        async def aclose(self) -> None:
            self._exchange.close()
            await live_only(self._live and self._live.aclose)

    return Stream


def _request_streams(httpx: Any) -> tuple[Any, Any]:
    class Body(httpx.SyncByteStream, httpx.AsyncByteStream):  # type: ignore[misc]
        def __init__(self, pieces: Any) -> None:
            self._pieces = pieces

        def __iter__(self) -> Iterator[bytes]:
            yield from self._pieces

        def __aiter__(self) -> Any:
            return self._pieces

    class WholeBody(httpx.ByteStream):  # type: ignore[misc]
        """It can be sent again."""

        def __init__(self, pieces: list[bytes]) -> None:
            self._pieces = pieces

        def __iter__(self) -> Iterator[bytes]:
            yield from self._pieces

        async def __aiter__(self) -> AsyncIterator[bytes]:
            for piece in self._pieces:
                yield piece

    return Body, WholeBody
