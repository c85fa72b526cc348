"""A conversation on an `ssl.SSLSocket` is followed above its encryption. A replay leaves out the handshake."""

from __future__ import annotations

import functools
import io
import weakref
from typing import Any

from upwell._worker.effects.network import conversations
from upwell._worker.patching import sites

_FACTS = "getpeercert", "cipher", "version", "compression", "selected_alpn_protocol"


class _Wire:
    """OpenSSL's connection, with the methods of a socket."""

    def __init__(self, real: Any) -> None:
        self.real, self.shake_hands = real, real.do_handshake

    def send(self, _sock: Any, data: Any) -> Any:
        return self.real.write(data)

    def sendall(self, _sock: Any, data: bytearray) -> None:
        while data:
            data = data[self.real.write(data) :]

    def recv(self, _sock: Any, size_bytes: int, _flags: int = 0) -> Any:
        return self.real.read(size_bytes)


class _Followed:
    """Stands in for OpenSSL's connection, until that is used in a way that no replay could follow."""

    def __init__(self, sock: Any, real: Any) -> None:
        vars(self).update(_sock=weakref.ref(sock), _real=real)

    def _conversation(self, *, is_followed: bool = True) -> Any:
        sock = self._sock()
        conversation = sock and conversations.of(sock, is_followed=is_followed and sock.gettimeout() != 0)
        if sock and not conversation and sock._sslobj is self:
            sock._sslobj = self._real
        return conversation

    def write(self, data: Any) -> Any:
        conversations.prepare_send(self._sock())
        return it.send(self._sock(), "send", data) if (it := self._conversation()) else self._real.write(data)

    def read(self, size_bytes: int, *buffer: Any) -> Any:
        if buffer:
            io.BytesIO().readinto(buffer[0])  # It raises, before anything is taken, if that cannot be written to.
            room_bytes = len(conversations.bytes_of(buffer[0]))
            size_bytes = size_bytes if 0 < size_bytes < room_bytes else room_bytes
        if not (it := self._conversation()) or size_bytes <= 0:
            return self._real.read(size_bytes, *buffer)
        data = it.receive(self._sock(), size_bytes, 0)
        return io.BytesIO(data).readinto(buffer[0]) if buffer else data

    def _fact(self, name: str, *args: Any) -> Any:
        ask = functools.partial(getattr(self._real, name), *args)
        return it.fact(self._sock(), (name, *map(bool, args)), ask) if (it := self._conversation()) else ask()

    def __getattr__(self, name: str) -> Any:
        if name in _FACTS:
            return functools.partial(self._fact, name)
        self._conversation(is_followed=False)
        return getattr(self._real, name)

    def __setattr__(self, name: str, value: Any) -> None:
        self._conversation(is_followed=False)
        setattr(self._real, name, value)


def follow(ssl: Any) -> None:
    real = ssl.SSLSocket.do_handshake

    def do_handshake(self: Any, *args: Any, **keywords: Any) -> None:
        is_first = not isinstance(self._sslobj, _Followed | None)
        if not (it := conversations.of(self, is_followed=is_first and self.gettimeout() != 0)):
            return real(self, *args, **keywords)  # type: ignore[no-any-return]
        it.shake_hands(self, _Wire(self._sslobj))
        self._sslobj = _Followed(self, self._sslobj)

    sites.replace(ssl.SSLSocket, "do_handshake", do_handshake)
