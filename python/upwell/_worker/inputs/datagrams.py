"""A datagram that is in the log is not sent again, by a task or an actor that only sends them, as metrics are sent.

One that listens too may be waiting for an answer. A replay holds back what is in the log, and sends it if it finds so.
"""

from __future__ import annotations

import _socket
import collections
import contextlib
import zlib
from collections.abc import Callable
from typing import Any

from upwell._native import Recorder
from upwell._process import process
from upwell._recording import recall, record
from upwell._worker.inputs import outside, sites

_MAX_HELD = 1024
_raw: Any = _socket.socket


class _Job:
    def __init__(self, name: bytes | None) -> None:
        self.name, self.is_listening = name, False
        self.held: collections.deque[tuple[Any, bytes, Any]] = collections.deque(maxlen=_MAX_HELD)


_latest = _Job(None)


def job_name() -> bytes | None:
    return process.actor.id if process.actor else branch.step if (branch := Recorder.branch()) else None


def _job() -> _Job:
    global _latest
    if (name := job_name()) and name != _latest.name:
        _latest = _Job(name)
    return _latest


def is_for_them(sock: Any) -> bool:
    return bool(_raw.type.__get__(sock) == _socket.SOCK_DGRAM)


def note_listening(sock: Any) -> None:
    """Whoever asks for a socket's number may be about to."""
    if is_for_them(sock):
        (job := _job()).is_listening = True
        while job.held:
            sender, data, address = job.held.popleft()
            with contextlib.suppress(OSError), contextlib.closing(_raw(sender.family, _socket.SOCK_DGRAM)) as spare:
                _raw.sendto(sender if _raw.fileno(sender) >= 0 else spare, data, address)


def sending(real: Any, may_die_too: Callable[[str], bool]) -> Any:
    """For `send`, `sendall` or `sendto`. It waits for no save, since a network may deliver a datagram twice too."""

    def send(self: Any, data: Any, /, *args: Any) -> Any:
        if not is_for_them(self) or not (asker := outside.asker()):
            return real(self, data, *args)
        Recorder.note_unrecorded()
        try:
            address = args[-1] if args and not isinstance(args[-1], int) else _raw.getpeername(self)
            content = b"".join([data])
        except (OSError, TypeError):  # The socket has an error of its own for that.
            address = None
        if address is None:
            return real(self, data, *args)
        if (job := _job()).is_listening or may_die_too(str(address[0]) if isinstance(address, tuple) else "localhost"):
            return real(self, data, *args)
        site = sites.at(asker[0], "datagram", outside.describe(address))
        outside.touch()
        if (past := recall(site)) and past[0][0] == zlib.crc32(content):
            job.held.append((self, content, address))
            return past[0][1]
        count = real(self, data, *args)
        record(site, (zlib.crc32(content), count))
        outside.save(waits=False)
        return count

    return send
