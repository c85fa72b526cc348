"""Keeps a replay from sending a server another native draw than the first attempt did.

A savepoint has what was drawn before connecting. A later draw needs an output snapshot, which holds the connection and
so is in reserve. Only a conversation that has had no answer is sure to go on from that, since it can all be said again.
"""

from __future__ import annotations

import _socket
import ctypes
import os
import zlib
from collections.abc import Callable
from typing import Any

from upwell._core.process import thread
from upwell._core.recording import exempted, recall, record, site_of
from upwell._native import Nondeterminism, Recorder
from upwell._worker.replay import children, outside, repeats

_MAX_COMPARED, _MAX_SENT_BYTES = 16, 1 << 20
"""Each may take an output snapshot."""
_TIMEOUT_S = 5.0
_raw = _socket.socket

unconnected: list[int] = []
"""The inode of the socket for whose sake a savepoint is being taken."""


def _has_drawn() -> bool:
    return Nondeterminism.has_drawn() and Recorder.is_durable() and not children.is_child


def _is_bound(sock: Any) -> bool:
    name = exempted(_raw.getsockname)(sock)
    return bool(name[1] if isinstance(name, tuple) else name)


def save_before_connecting(sock: Any) -> None:
    """Call it only while no connection is open. A restore would wait for the address of a socket that is bound."""
    if _has_drawn() and not _is_bound(sock):
        unconnected.append(inode := exempted(os.fstat)(_raw.fileno(sock)).st_ino)
        try:
            Nondeterminism.save_ahead()
        finally:
            unconnected.remove(inode)


class Opening:
    """What a step says on a TCP connection until it is answered. A replay that says otherwise turns to the output
    snapshot."""

    def __init__(self, sock: Any, site: int, address: Any) -> None:
        self._site, self._address, self._run = site_of("opening", site), address, thread.run
        self._sent, self._compared, self._restores = bytearray(), 0, outside.restores
        can_connect_again = sock.family in (_socket.AF_INET, _socket.AF_INET6) and not _is_bound(sock)
        self._is_over = bool(recall(self._site)) or not can_connect_again or not self._run or self._run.finished

    def end(self) -> None:
        """Any later output snapshot has this entry with it, and no replay that finds it compares."""
        if not self._is_over and self._compared and Recorder.is_recording():
            record(self._site, None)
        self._is_over, self._sent = True, bytearray()

    def send(self, sock: Any, data: memoryview, really: Callable[[], int | None]) -> int | None:
        if self._compared == _MAX_COMPARED or len(self._sent) + len(data) > _MAX_SENT_BYTES:
            self.end()
        elif not self._is_over and thread.run is self._run and _has_drawn():
            self._compare(zlib.crc32(data).to_bytes(4, "little"))
        count: int | None = self.across_restore(sock, really)
        self._sent += b"" if self._is_over else data[:count]
        return count

    def _compare(self, checksum: bytes) -> None:
        self._compared += 1
        past = Recorder.recall_or_record_aside(site_of(self._site, len(self._sent)), checksum)
        if past is None:
            Nondeterminism.cover_send()
        elif past != checksum:
            repeats.doubt()

    def across_restore(self, sock: Any, really: Callable[[], Any]) -> Any:
        """A restored socket is reset, but first gives what had come from the old connection."""
        while True:
            if self._is_reset():
                self._say_again(sock)
            try:
                outcome = really()
            except ConnectionError:
                if not self._is_reset():
                    raise
            else:
                if not self._is_reset():
                    return outcome

    def _is_reset(self) -> bool:
        has_output_snapshot = self._compared > 0 and not self._is_over and thread.run is self._run
        return has_output_snapshot and self._restores != outside.restores

    def _say_again(self, sock: Any) -> None:
        """By the same socket, which keeps its options and its place in any selector."""
        self._restores, timeout = outside.restores, sock.gettimeout()
        repeats.allow(f"a connection to {repeats.name_of(self._address)}")
        no_address = bytes(16)  # Its family is `AF_UNSPEC`, which disconnects.
        ctypes.CDLL(None).connect(_raw.fileno(sock), no_address, len(no_address))
        sock.settimeout(timeout or _TIMEOUT_S)
        try:
            _raw.connect(sock, self._address)
            _raw.sendall(sock, self._sent)
        finally:
            sock.settimeout(timeout)
