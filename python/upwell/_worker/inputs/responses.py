"""HTTP responses. They are recorded as they are read, since one may be a stream that must be seen as it comes."""

from __future__ import annotations

import io
import sys
from typing import Any

from upwell._native import Recorder
from upwell._recording import site_of, unrecorded
from upwell._worker.inputs import outside, sites


def install(client: Any) -> None:
    real = client.HTTPConnection.getresponse

    def getresponse(self: Any) -> Any:
        if not Recorder.is_recording():
            return real(self)
        site, method = sites.at(sys._getframe(1), "response", self.host), self._method
        with unrecorded():
            live = real(self)
        stand_in = client.HTTPResponse(_TapedResponse(site, self, live), method=method)
        stand_in.begin()
        return stand_in

    sites.replace(client.HTTPConnection, "getresponse", getresponse)


class _TapedResponse(io.RawIOBase):
    """The bytes of the first attempt's response, and then, if it begins the same, the rest of this attempt's."""

    def __init__(self, site: int, connection: Any, live: Any) -> None:
        self._connection, self._live = connection, live
        lines = [f"HTTP/{live.version / 10} {live.status} {live.reason}", *map(": ".join, live.getheaders()), "", ""]
        head = "\r\n".join(lines).encode("latin-1")
        outside.touch()
        past = Recorder.recall(site)
        name = Recorder.start_branch(site, False)  # Several responses from one site may be read side by side.
        self._site = site_of(site, name and name.id)
        if past is None:
            Recorder.record(site, head)
        self._unread = head if past is None else past
        self._replayed = bytearray()
        """Of the body, as much as has not been compared with the live one."""
        self._is_replayed = past is not None
        self._body_bytes = 0

    def makefile(self, _mode: str) -> Any:
        """It stands in for the socket too."""
        return io.BufferedReader(self)

    def readable(self) -> bool:
        return True

    def fileno(self) -> int:
        return int(self._live.fileno())

    def readinto(self, buffer: Any) -> int:
        self._unread = self._unread or self._next_piece(len(buffer))
        piece, self._unread = self._unread[: len(buffer)], self._unread[len(buffer) :]
        buffer[: len(piece)] = piece
        return len(piece)

    def _next_piece(self, size_bytes: int) -> bytes:
        is_recorded = self._body_bytes <= outside.MAX_RECORDED_BYTES
        piece = Recorder.recall(self._site) if is_recorded and self._is_replayed else None
        if piece is not None:
            self._replayed += piece
        elif is_recorded:
            with unrecorded():
                piece = self._read_live(size_bytes)
            Recorder.record(self._site, piece)
        else:
            piece = self._read_live(size_bytes)
        self._body_bytes += len(piece)
        outside.touch(len(piece))
        return piece

    def _read_live(self, size_bytes: int) -> bytes:
        if self._replayed and self._live.fp.read(len(self._replayed)) != self._replayed:
            outside.report_change(f"the response of {self._connection.host}")
            raise ConnectionResetError("a replay has read half of a response that the server no longer gives")
        self._replayed, self._is_replayed = bytearray(), False
        return bytes(self._live.fp.read1(size_bytes))

    def close(self) -> None:
        super().close()
        self._live.close()
        if self._is_replayed:  # The live body is still on its way, and would be taken for the next response.
            self._connection.close()
