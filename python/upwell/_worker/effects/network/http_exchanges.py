"""One HTTP request and its response, as the log has them, for any client library."""

from __future__ import annotations

import contextlib
import types
import zlib
from collections.abc import Callable, Generator, Iterator
from typing import TYPE_CHECKING, Any

from upwell._core.process import process, thread
from upwell._core.recording import recall, record, site_of, unrecorded
from upwell._native import Recorder
from upwell._worker.effects.network import relay, responses
from upwell._worker.patching import sites
from upwell._worker.replay import entropy, input_streams, outside, repeats
from upwell._worker.replay.outside import Request, Summary

if TYPE_CHECKING:
    from upwell._worker.effects.network.http_uploads import Upload

_SENT, _PIECES, _CLOSED = 1, 2, 3
"""What else is logged beside an exchange's site."""


def change_by(method: str, url: object) -> str | None:
    """What to call a request, unless it is safe to repeat."""
    return None if method in responses.SAFE_METHODS else f"a {method} request to {getattr(url, 'host', 'a server')}"


class Exchange:
    def __init__(
        self, frame: Any, method: str, url: object, headers: object, checksum: int, rest: Upload | None = None
    ) -> None:
        """Headers may hold a secret that is not recorded, so only a request that can be repeated is known by them."""
        self._is_change, self._input_stream = method not in responses.SAFE_METHODS, Recorder.input_stream()
        self.change = change_by(method, url)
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


class StreamedExchange(Exchange):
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
            self._input_stream and not self._input_stream.id and Recorder.is_replaying() and not is_on_actors_loop()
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
def await_unrecorded(awaitable: Any) -> Generator[Any, Any, Any]:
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


def is_logged(url: Any, headers: Any) -> bool:
    """A child of this process is started again, and must be sent the same."""
    return "Upgrade" not in headers and not responses.may_be_helper(url.host, url.port)


def is_on_actors_loop() -> bool:
    """That records each time that it was woken, and a replay must wake it in the same way."""
    import asyncio

    is_recorded = process.actor and process.actor.background and process.actor.background.turns.is_recorded
    return bool(is_recorded and asyncio._get_running_loop() and not input_streams.has_own_loop())


async def live_only(work: Callable[[], Any] | None) -> Any:
    """Awaits what `work` returns, which a replay lacks. An actor's loop leaves it to another, and is woken once."""
    import asyncio

    if not is_on_actors_loop():
        return await await_unrecorded(work()) if work else None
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
