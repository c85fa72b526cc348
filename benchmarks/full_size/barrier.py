"""Keeps the hosts in step. Each runs the same program, so all that passes between them is what they have measured."""

import contextlib
import hashlib
import hmac
import json
import socket
import time
import traceback
from collections.abc import Iterator
from typing import Any

PORT = 7690
CONNECT_PATIENCE_S = 60
GREETING_PATIENCE_S = 5
SILENCE_S = 90
"""A host whose kernel has not answered for this long is lost. A partition of the run's own is shorter."""


class _AbandonedError(Exception):
    """The first host has failed in this step."""


class Barrier:
    def __init__(self, addresses: list[str], index: int, key: bytes):
        self._is_first = index == 0
        greetings = [hmac.digest(key, address.encode(), hashlib.sha256) for address in addresses]
        if self._is_first:
            self._links = dict(enumerate(map(_Link, _accept(addresses[0], greetings[1:])), start=1))
        else:
            (link := connect(addresses[0], PORT)).sendall(greetings[index])
            self._links = {0: _Link(link)}
        self._left: dict[int, str | None] = {}
        """The hosts that have left this step, each with its error."""

    @contextlib.contextmanager
    def step(self) -> Iterator[dict[int, str]]:
        """A host that fails in it is left out until it ends. What this gives then has each such host's error."""
        errors: dict[int, str] = {}
        error = None
        try:
            yield errors
        except _AbandonedError:
            pass
        except Exception:
            error = traceback.format_exc()
        errors.update(self._end(error) if self._is_first else self._leave(error))

    def gather(self, value: Any = None, *, only_for_first: bool = False) -> list:
        """Waits for the hosts, and returns the value of each. Large ones may be kept from all but the first."""
        if self._is_first:
            values = [value, *self._collect()]
            self._tell("values", [] if only_for_first else values)
            return values
        self._tell("value", value)
        kind, values = self._hear_first()
        if kind == "abandoned":
            raise _AbandonedError
        return values

    def _end(self, error: str | None) -> dict[int, str]:
        self._tell("abandoned", None)
        while self._collect():
            pass
        errors = {index: it for index, it in ({0: error} | self._left).items() if it}
        self._left = {}
        self._tell("ended", list(errors.items()))
        return errors

    def _leave(self, error: str | None) -> dict[int, str]:
        self._tell("left", error)
        while (message := self._hear_first())[0] != "ended":
            pass
        return dict(message[1])

    def _collect(self) -> list:
        values = []
        for index in sorted(self._links.keys() - self._left.keys()):
            kind, value = self._links[index].receive() or ("left", "the host is lost")
            if kind == "left":
                self._left[index] = value
            else:
                values.append(value)
        return values

    def _tell(self, kind: str, value: Any) -> None:
        line = json.dumps([kind, value]).encode() + b"\n"
        for link in self._links.values():
            link.send(line)

    def _hear_first(self) -> list:
        if message := self._links[0].receive():
            return message
        raise SystemExit("the first host has given up: see its output")


class _Link:
    def __init__(self, link: socket.socket):
        link.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option in socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL:
            link.setsockopt(socket.IPPROTO_TCP, option, SILENCE_S // 9)
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * SILENCE_S)
        self._socket, self._lines = link, link.makefile("rb")

    def send(self, line: bytes) -> None:
        with contextlib.suppress(OSError):
            self._socket.sendall(line)

    def receive(self) -> list | None:
        """None once the other host is lost."""
        with contextlib.suppress(OSError, ValueError):
            return json.loads(self._lines.readline())
        return None


def connect(address: str, port: int) -> socket.socket:
    deadline_s = time.monotonic() + CONNECT_PATIENCE_S
    while True:
        try:
            return socket.create_connection((address, port))
        except ConnectionRefusedError:
            if time.monotonic() > deadline_s:
                raise
            time.sleep(0.1)


def _accept(address: str, greetings: list[bytes]) -> list[socket.socket]:
    links: dict[bytes, socket.socket] = {}
    with socket.create_server((address, PORT)) as listener:
        listener.settimeout(CONNECT_PATIENCE_S)
        while len(links) < len(greetings):
            link, _ = listener.accept()
            link.settimeout(GREETING_PATIENCE_S)
            greeting = link.recv(hashlib.sha256().digest_size)
            link.settimeout(None)
            if greeting in greetings:
                links[greeting] = link
    return [links[greeting] for greeting in greetings]
