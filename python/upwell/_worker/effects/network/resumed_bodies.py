"""A body that aiohttp is receiving goes on after a restore has reset its connection, if it begins the same."""

from __future__ import annotations

import contextlib
import functools
import sys
import weakref
import zlib
from collections.abc import Awaitable, Callable
from typing import Any

from upwell._worker.replay.outside import Summary
from upwell._worker.replay.repeats import AcrossRestore

_bodies: weakref.WeakValueDictionary[int, _Body] = weakref.WeakValueDictionary()
"""By the `id` of the reader, which has no room for attributes."""


def follow(response: Any, ask: Callable[[], Awaitable[Any]], across_restore: AcrossRestore) -> None:
    reader = response.content
    if type(reader) is sys.modules["aiohttp"].StreamReader and not reader.is_eof():
        body = _bodies[id(reader)] = _Body(reader, response.status, ask, across_restore)
        reader.on_eof(lambda: body)  # That keeps it alive.
        reader.__class__ = _following_class()


@functools.cache
def _following_class() -> type:
    aiohttp: Any = sys.modules["aiohttp"]

    class StreamReader(aiohttp.StreamReader):  # type: ignore[misc]
        __slots__ = ()

        def feed_data(self, data: bytes, *rest: Any) -> Any:
            if body := _bodies.get(id(self)):
                body.checksum = zlib.crc32(data, body.checksum)
            return super().feed_data(data, *rest)

        def feed_eof(self) -> None:
            """A body that has no length ends with its connection."""
            is_cut_off = self._protocol.transport and self._protocol.transport.is_closing()
            if not (is_cut_off and (body := _bodies.get(id(self))) and body.resumes()):
                super().feed_eof()

        def set_exception(self, error: BaseException, *cause: Any) -> None:
            is_cut_off = isinstance(error, aiohttp.ClientPayloadError)
            if not (is_cut_off and (body := _bodies.get(id(self))) and body.resumes()):
                super().set_exception(error, *cause)

    return StreamReader


class _NoConnection:
    connected, transport = True, None

    def __getattr__(self, _name: str) -> Any:
        return lambda *_, **__: None


class _Body:
    def __init__(self, reader: Any, status: int, ask: Callable[[], Awaitable[Any]], across: AcrossRestore) -> None:
        self._reader, self._status, self._ask, self._across_restore = reader, status, ask, across
        self.checksum = zlib.crc32(b"".join(reader._buffer))

    def resumes(self) -> bool:
        """Its connection has ended too soon."""
        if is_restored := self._across_restore.is_to_repeat():
            self._reader._protocol = _NoConnection()
            self._task = self._reader._loop.create_task(self._resume())
        return is_restored

    async def _resume(self) -> None:
        reader = self._reader
        reader.__class__ = sys.modules["aiohttp"].StreamReader
        try:
            self._across_restore.repeat()
            with contextlib.closing(await self._ask()) as response:
                old = await response.content.readexactly(reader.total_bytes)
                if response.status != self._status or not Summary(reader.total_bytes, self.checksum).matches(old):
                    raise ConnectionResetError("a recovery has cut off a response that the server no longer gives")
                while not reader.exception() and (piece := await response.content.readany()):
                    reader.feed_data(piece)
            reader.feed_eof()
        except Exception as error:
            reader.set_exception(error)
