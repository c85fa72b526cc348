"""The body of an HTTP request, which a replay must draw from the user's code as the first run did."""

from __future__ import annotations

import functools
import zlib
from collections.abc import AsyncIterator, Callable, Iterator
from typing import Any

from upwell._core.recording import unrecorded
from upwell._native import Recorder
from upwell._worker.effects.network import responses
from upwell._worker.effects.network.http_exchanges import (
    await_unrecorded,
    live_only,
)
from upwell._worker.replay import outside

_AHEAD = responses.MAX_BODY_BYTES + 1, 0, False


class Upload:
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
            return await await_unrecorded(send(pieces()))

        try:
            batch = self.take_ahead()
            while await live_only(functools.partial(offer, batch)) and not self.has_ended:
                batch = [self._count(await anext(self._stream, None))]
            await live_only(functools.partial(offer, None))
            return await live_only(lambda: sending[0])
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
            await live_only(None)
            self._count(await anext(self._stream, None))
        await live_only(None)
        await live_only(None)
        self._check(past)

    def _check(self, past: tuple[int, int, bool]) -> None:
        if self.state() != past:
            outside.report_change("the end of a long upload")
