"""An actor's replay makes its connections again, from other ports, and its code may write those to a log.

That is no difference: to turn to an output snapshot for it would reset the connections. So what is written is compared
with the first run's addresses in their place. A listener's port does count, since others may find it by that file.
"""

from __future__ import annotations

import _socket
import re
from types import FrameType
from typing import Any

from upwell._core.recording import replayed_aside
from upwell._worker.patching import sites

_WORD = re.compile(rb"\d+(?:\.\d+){3}|\d+(?:\.\d+)?")
"""An IPv4 address, or any number."""

_first: dict[bytes, bytes] = {}
"""By this process's host or port."""


def note(frame: FrameType, sock: Any, address: Any, *, is_followed: bool) -> None:
    """The actor's own code has asked for it. A socket that `is_followed` has connected, or stands for one that had."""
    if isinstance(address, tuple) and (is_followed or _has_peer(sock)):
        for present, past in zip(address, replayed_aside(sites.at(frame, "own address"), address), strict=False):
            if present != past:
                _first[str(present).encode()] = str(past).encode()


def _has_peer(sock: Any) -> bool:
    try:
        return bool(_socket.socket.getpeername(sock))
    except OSError:
        return False


def as_at_first(data: Any) -> Any:
    if not _first or not any(word in bytes(data) for word in _first):
        return data
    return _WORD.sub(lambda word: _first.get(word[0], word[0]), data)
