"""HTTP requests by httpx and aiohttp, which have sockets of their own. One whose response is logged is not sent again.

One that was half read at the death is asked for again, since the rest of it has died with its connection.
"""

from __future__ import annotations

import contextlib
import functools
import socket
import sys
import types
import zlib
from collections.abc import AsyncIterator, Callable, Generator, Iterator
from typing import Any

from upwell._core.process import process, thread
from upwell._core.recording import recall, record, site_of, unrecorded
from upwell._native import Recorder
from upwell._worker.effects.network import relay, responses, resumed_bodies
from upwell._worker.patching import sites
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.replay import entropy, input_streams, outside, repeats
from upwell._worker.replay.outside import Request, Summary

_EXTENSIONS = "http_version", "reason_phrase"
_IS_STREAMED = "upwell_is_streamed"
_SENT, _PIECES, _CLOSED = 1, 2, 3
"""What else is logged beside an exchange's site."""
_AHEAD = responses.MAX_BODY_BYTES + 1, 0, False


def install() -> None:
    when_imported("httpx", _adapt_httpx)
    when_imported("aiohttp", _adapt_aiohttp)
    when_imported("aiohappyeyeballs", _defer_connecting)


def _change_by(method: str, url: object) -> str | None:
    """What to call a request, unless it is safe to repeat."""
    return None if method in responses.SAFE_METHODS else f"a {method} request to {getattr(url, 'host', 'a server')}"


class _Exchange:
    def __init__(
        self, frame: Any, method: str, url: object, headers: object, checksum: int, rest: _Upload | None = None
    ) -> None:
        """Headers may hold a secret that is not recorded, so only a request that can be repeated is known by them."""
        self._is_change, self._input_stream = method not in responses.SAFE_METHODS, Recorder.input_stream()
        self.change = _change_by(method, url)
        what = method, str(url), checksum, self._is_change or headers
        self._site, self._rest = site_of(sites.at(frame, "http"), what), rest
        self._request: Request | None = frame and self._begin()
        self.sent: Any = None
        """How far the earlier attempt got with a long body."""
        self.past: tuple[Any, list[bytes]] | None = None
        """The head of the response, and the pieces of its body."""
        self.head: Any = None
        self._pieces: list[bytes] = []
        self._size_bytes = 0
        self.error: Exception | None = None
        """Of the earlier attempt."""
        is_watched = self._is_change and self._request is not None
        place = site_of(sites.at(frame, "http"), method, str(url))  # A replay may come to another body.
        was_begun = is_watched and repeats.was_begun(place)
        differs = is_watched and repeats.differs(sites.at(frame, "http"), what)
        if self._request and self._request.is_logged:
            (self.sent,) = (rest and recall(self._site ^ _SENT)) or (None,)
            try:
                self.past = self._request.outcome()
            except Exception as error:
                self.error = error
            self._request = None
        if not self.past and not self.error:
            if differs:
                repeats.refuse_second_version()
            if was_begun:
                with self.failing():
                    repeats.allow(str(self.change))
            elif is_watched:
                repeats.note_begun(place)
            if repeats.save_ahead(is_change=self._is_change) and is_watched:
                with self.failing():
                    repeats.allow(str(self.change))

    def _begin(self) -> Request:
        return Request(self._site)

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

    def _end(self, entry: Any, *, is_all: bool = True) -> None:
        def log(request: Request) -> None:
            if Recorder.is_recording():
                if self._rest:
                    record(self._site ^ _SENT, self._rest.state())
                request.end(entry)
                outside.touch(self._size_bytes) if entry else outside.touch_unrecorded()
                if is_all:
                    self._settle()

        request, self._request = self._request, None
        if request:
            input_streams.run_as(self._input_stream, log, request) if self._input_stream else log(request)

    def _settle(self) -> None:
        if self._is_change:
            outside.save()


class _StreamedExchange(_Exchange):
    """Each piece of the body is logged with the step that reads it, which may be a later call than the one that asked.

    A replay takes up one that was left open only if it has calls or replies to repeat, since those may rest on it.
    """

    _is_recorded = _has_news = _is_interrupted = False
    _checksum = 0

    def _begin(self) -> Request:
        self._is_recorded, past = True, recall(self._site)
        self._site = past[0] if past else record(self._site, site_of(entropy.real_urandom(8)))
        if past and not recall(self._site ^ _CLOSED) and not self._has_been_shown():
            for part in 0, _SENT, _PIECES:
                Recorder.discard(self._site ^ part)
        return Request(self._site)

    def _has_been_shown(self) -> bool:
        """The calls that a step has to repeat may be another thread's or coroutine's."""
        if thread.run and thread.run.finished:
            return True
        return bool(
            self._input_stream and not self._input_stream.id and Recorder.is_replaying() and not _is_on_actors_loop()
        )

    def _settle(self) -> None:
        if not self._is_interrupted and self._size_bytes <= responses.MAX_BODY_BYTES and self._is_askers():
            record(self._site ^ _CLOSED, None)
        super()._settle()

    def _is_askers(self) -> bool:
        return ((it := Recorder.input_stream()) and it.step) == (self._input_stream and self._input_stream.step)

    def _as_reader(self, function: Callable[..., Any], *args: Any) -> Any:
        """A replay may give the reading to another of the step's threads."""
        return (
            input_streams.run_as(self._input_stream, function, *args)
            if self._input_stream and self._is_askers()
            else function(*args)
        )

    def log_head(self) -> None:
        self._has_news = self._request is not None
        self._end((self.head, []), is_all=False)

    def next_piece(self) -> Request | None:
        if not self._is_recorded or not Recorder.is_recording():
            return None
        if self._size_bytes > responses.MAX_BODY_BYTES:
            outside.touch_unrecorded()
            return None
        return self._as_reader(Request, self._site ^ _PIECES)  # type: ignore[no-any-return]

    @contextlib.contextmanager
    def reading(self, request: Request | None) -> Iterator[None]:
        self._has_news |= request is not None
        try:
            yield
        except Exception as error:
            if request:
                self._as_reader(request.end, outside.raised(error))
            raise
        except BaseException:
            self._is_interrupted = True
            raise

    def count(self, request: Request | None, piece: bytes | None) -> None:
        """None is the end of the body."""
        self._size_bytes, self._checksum = (
            self._size_bytes + len(piece or b""),
            zlib.crc32(piece or b"", self._checksum),
        )
        if request and not request.is_logged:
            self._as_reader(request.end, piece and bytes(piece))
            outside.touch(len(piece or b""))

    def read_so_far(self) -> Summary:
        return Summary(self._size_bytes, self._checksum)

    def close(self) -> None:
        has_news, self._has_news = self._has_news, False
        if has_news and Recorder.is_recording():
            self._as_reader(self._settle)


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
    return "Upgrade" not in headers and not responses.may_be_helper(host)


class _Upload:
    """A body that comes in pieces. It is known by its first 64 MB, which are read ahead, and the rest is checked."""

    def __init__(self, stream: Any) -> None:
        self._stream, self._size_bytes, self._checksum = stream, 0, 0
        self._ahead: list[bytes] = []
        self.has_ended = False

    def state(self) -> tuple[int, int, bool]:
        return self._size_bytes, self._checksum, self.has_ended

    def _count(self, piece: bytes | None) -> bytes:
        self.has_ended, piece = piece is None, bytes(piece or b"")
        self._size_bytes, self._checksum = self._size_bytes + len(piece), zlib.crc32(piece, self._checksum)
        return piece

    def _is_short_of(self, state: tuple[int, int, bool]) -> bool:
        return not self.has_ended and (state[2] or self._size_bytes < state[0])

    def read_ahead(self) -> None:
        self._stream = iter(self._stream)
        while self._is_short_of(_AHEAD):
            self._ahead.append(self._count(next(self._stream, None)))

    async def read_ahead_async(self) -> None:
        self._stream = aiter(self._stream)
        while self._is_short_of(_AHEAD):
            self._ahead.append(self._count(await anext(self._stream, None)))

    def take_ahead(self) -> list[bytes]:
        """They are sent as they came, since a client's time limit is for each piece."""
        ahead, self._ahead = self._ahead, []
        return [piece for piece in ahead if piece]

    def __iter__(self) -> Iterator[bytes]:
        """The client draws on this unrecorded, and what it runs is the user's."""
        yield from self.take_ahead()
        while not self.has_ended:
            was_paused = Recorder.set_paused(False)
            try:
                piece = next(self._stream, None)
            finally:
                Recorder.set_paused(was_paused)
            yield self._count(piece)

    async def feed(self, send: Callable[[AsyncIterator[bytes]], Any]) -> Any:
        """Awaits `send`, which may be on another loop. The body's own code runs on this one."""
        import asyncio

        queue: asyncio.Queue[list[bytes] | None] = asyncio.Queue()
        sending: list[Any] = []

        async def pieces() -> AsyncIterator[bytes]:
            while (batch := await queue.get()) is not None:
                for piece in batch:
                    yield piece
                queue.task_done()

        async def offer(batch: list[bytes] | None) -> bool:
            queue.put_nowait(batch)
            sending[:] = sending or [asyncio.Task(run())]
            await asyncio.wait([taken := asyncio.Task(queue.join()), *sending], return_when=asyncio.FIRST_COMPLETED)
            taken.cancel()
            return not sending[0].done()

        async def run() -> Any:
            return await _unrecorded(send(pieces()))

        try:
            batch = self.take_ahead()
            while await _live(functools.partial(offer, batch)) and not self.has_ended:
                batch = [self._count(await anext(self._stream, None))]
            await _live(functools.partial(offer, None))
            return await _live(lambda: sending[0])
        finally:
            for task in sending:
                with unrecorded():
                    task.get_loop().call_soon_threadsafe(task.cancel)

    def skip(self, past: tuple[int, int, bool]) -> None:
        """A replay draws as much as was sent."""
        while self._is_short_of(past):
            self._count(next(self._stream, None))
        self._check(past)

    async def skip_async(self, past: tuple[int, int, bool]) -> None:
        """It wakes its loop as often as `feed` did, but for the response."""
        while self._is_short_of(past):
            await _live(None)
            self._count(await anext(self._stream, None))
        await _live(None)
        await _live(None)
        self._check(past)

    def _check(self, past: tuple[int, int, bool]) -> None:
        if self.state() != past:
            outside.report_change("the end of a long upload")


def _is_on_actors_loop() -> bool:
    """That records each time that it was woken, and a replay must wake it in the same way."""
    import asyncio

    is_recorded = process.actor and process.actor.background and process.actor.background.turns.is_recorded
    return bool(is_recorded and asyncio._get_running_loop() and not input_streams.has_own_loop())


async def _live(work: Callable[[], Any] | None) -> Any:
    """Awaits what `work` returns, which a replay lacks. An actor's loop leaves it to another, and is woken once."""
    import asyncio

    if not _is_on_actors_loop():
        return await _unrecorded(work()) if work else None
    loop, tasks = asyncio.get_running_loop(), []
    future = loop.create_future()

    def deliver(future: Any, task: Any) -> None:
        error = task and not task.cancelled() and task.exception()
        if not future.done():
            future.set_exception(error) if error else future.set_result(task and task.result())

    def begin() -> None:
        async def run() -> Any:
            return await work()  # type: ignore[misc]

        tasks.append(asyncio.Task(run()))
        tasks[0].add_done_callback(lambda task: task.cancelled() or loop.call_soon_threadsafe(deliver, future, task))

    if work is None:
        loop.call_soon_threadsafe(deliver, future, None)
        return await future
    with unrecorded():
        relay.loop().call_soon_threadsafe(begin)
    try:
        return await future
    except asyncio.CancelledError:
        relay.loop().call_soon_threadsafe(lambda: tasks[0].cancel())
        raise


def _adapt_httpx(httpx: Any) -> None:
    real, real_async = httpx.HTTPTransport.handle_request, httpx.AsyncHTTPTransport.handle_async_request

    class Stream(httpx.SyncByteStream, httpx.AsyncByteStream):  # type: ignore[misc]
        """What the log has of a body, and then, if it begins the same, the rest of this attempt's."""

        def __init__(self, exchange: _StreamedExchange, live: Any, ask: Any = None) -> None:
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
                    await _live(None)
                    piece = request.outcome()
                else:
                    with self._exchange.reading(request):
                        piece = await _live(self._read_async)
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
            await _live(self._live and self._live.aclose)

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

    @contextlib.contextmanager
    def body_as(request: Any, pieces: Any) -> Iterator[None]:
        own = request.stream
        request.stream = Body(pieces) if pieces else own
        try:
            yield
        finally:
            request.stream = own  # A redirection sends it again.

    def begin(frame: Any, request: Any, upload: _Upload) -> _StreamedExchange:
        if upload.has_ended:
            request.stream = WholeBody(upload.take_ahead())
            request.read()
        rest = None if upload.has_ended else upload
        return _StreamedExchange(frame, request.method, request.url, request.headers.raw, upload.state()[1], rest)

    def respond(exchange: _StreamedExchange, live: Any = None, ask: Any = None) -> Any:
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
        if not (asker := outside.asker()) or not _is_logged(request.url.host, request.headers):
            return real(self, request)
        (upload := _Upload(request.stream)).read_ahead()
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

        asker = outside.asker() if _is_logged(request.url.host, request.headers) else None
        if not asker and not _is_on_actors_loop():
            return await real_async(self, request)
        await (upload := _Upload(request.stream)).read_ahead_async()
        exchange = begin(asker and asker[0], request, upload)
        ask = upload.has_ended and fetch
        if exchange.past or exchange.error:
            if exchange.sent:
                await upload.skip_async(exchange.sent)
            return respond(exchange, await _live(None), ask)
        with exchange.failing():
            while True:
                with repeats.AcrossRestore(exchange.change, upload.has_ended):
                    return respond(exchange, await (_live(fetch) if upload.has_ended else upload.feed(fetch)), ask)

    async def send(self: Any, request: Any, *, real: Any = httpx.AsyncClient.send, **options: Any) -> Any:
        request.extensions[_IS_STREAMED] = bool(options.get("stream"))
        return await real(self, request, **options)

    def closing(real: Any) -> Any:
        async def close(self: Any, *args: Any) -> None:
            await _live(lambda: real(self, *args))

        return close

    sites.replace(httpx.HTTPTransport, "handle_request", handle)
    sites.replace(httpx.AsyncHTTPTransport, "handle_async_request", handle_async)
    sites.replace(httpx.AsyncClient, "send", send)
    for name in "aclose", "__aexit__":
        sites.replace(httpx.AsyncHTTPTransport, name, closing(getattr(httpx.AsyncHTTPTransport, name)))


def _adapt_aiohttp(aiohttp: Any) -> None:
    """A response is recorded as it came on the wire, and a replay is given it on a socket that leads nowhere."""
    import asyncio

    real = aiohttp.BaseConnector.connect

    class Server(asyncio.Protocol):
        def __init__(self, was_left: bool, pieces: list[bytes]) -> None:
            self._was_left, self._pieces = was_left, pieces

        def connection_made(self, transport: Any) -> None:
            self._transport = transport

        def data_received(self, _data: bytes) -> None:
            if pieces := self._pieces:
                self._pieces = []
                self._transport.write(b"".join(pieces))
                if not self._was_left:
                    self._transport.write_eof()

    async def connect_again(connector: Any, request: Any, past: Any) -> Any:
        loop, (ours, theirs) = asyncio.get_running_loop(), socket.socketpair()
        await loop.create_connection(lambda: Server(*past), sock=theirs)
        _, protocol = await loop.create_connection(connector._factory, sock=ours)
        protocol.force_close()
        return aiohttp.connector.Connection(connector, request.connection_key, protocol, loop)

    def mark_request(connection: Any, req: Any) -> Any:
        """An actor's loop records its connections, and needs to know only where a request ends."""
        transport = connection.transport
        if hasattr(transport, "begin_request") and not req.proxy and "Upgrade" not in req.headers:
            transport.begin_request(req.method, is_change=req.method not in responses.SAFE_METHODS)
            connection.add_callback(transport.end_request)
        return connection

    async def connect(self: Any, req: Any, *args: Any, **keywords: Any) -> Any:
        if not input_streams.has_own_loop():
            return mark_request(await real(self, req, *args, **keywords), req)
        if not (asker := outside.asker()) or not _is_logged(req.url.host, req.headers):
            return await real(self, req, *args, **keywords)
        body = getattr(req.body, "_value", req.body)
        headers, checksum = list(req.headers.items()), zlib.crc32(body if isinstance(body, bytes) else b"")
        exchange = _Exchange(asker[0], req.method, req.url, headers, checksum)
        if exchange.error:
            raise exchange.error
        if exchange.past:
            return await _unrecorded(connect_again(self, req, exchange.past))
        with exchange.failing():
            across_restore = repeats.AcrossRestore(exchange.change, True)
            connection = await _unrecorded(real(self, req, *args, **keywords))
            with contextlib.ExitStack() as on_refusal:
                on_refusal.callback(connection.close)
                if across_restore.is_to_repeat():  # The last cut found it connecting, and it may have been sent since.
                    across_restore.repeat()
                on_refusal.pop_all()
        protocol = connection.protocol

        def end() -> None:
            """Its user may leave the rest of the body unread, and then a replay needs none of that."""
            vars(protocol).pop("data_received", None)
            body = protocol._payload
            exchange.head = was_left = bool(body and not body.is_eof() and protocol.is_connected())
            exchange.end(is_whole=body is not None and (body.is_eof() or was_left))

        protocol._payload = None  # That of the last response.
        protocol.data_received = lambda data: type(protocol).data_received(protocol, exchange.add(data))
        connection.add_callback(end)
        return connection

    async def request(self: Any, method: str, *args: Any, **keywords: Any) -> Any:
        """A restore from a cut resets its connection, at any point until the whole body has come."""
        ask = functools.partial(request, self, method, *args, **keywords)
        can_repeat = isinstance(keywords.get("data"), bytes | str | dict | list | tuple | None)
        across_restore = repeats.AcrossRestore(_change_by(method.upper(), None), can_repeat)
        while True:
            with across_restore:
                response = await real_request(self, method, *args, **keywords)
                resumed_bodies.follow(response, ask, across_restore)
                return response

    real_request = aiohttp.ClientSession._request
    sites.replace(aiohttp.ClientSession, "_request", request)
    sites.replace(aiohttp.BaseConnector, "connect", connect)


def _defer_connecting(module: Any) -> None:
    """aiohttp connects its sockets by way of this library."""
    import asyncio

    real = module.start_connection

    async def start_connection(addr_infos: Any, **options: Any) -> Any:
        loop: Any = asyncio.get_running_loop()
        is_aiohttps = sys._getframe(1).f_globals.get("__name__") == "aiohttp.connector"
        if not is_aiohttps or input_streams.has_own_loop() or not loop.records(addr_infos[0][4][0]):
            return await real(addr_infos, **options)
        return relay.Unconnected(lambda: real(addr_infos, **options | {"loop": relay.loop()}))

    sites.replace(module, "start_connection", start_connection)
