"""Keeps the hosts in step. Each runs the same program, so all that passes between them is what they have measured."""

import hashlib
import hmac
import json
import socket
import time

PORT = 7690
CONNECT_PATIENCE_S = 60
GREETING_PATIENCE_S = 5


class Barrier:
    def __init__(self, addresses: list[str], index: int, key: bytes):
        self._is_first = index == 0
        greetings = [hmac.digest(key, address.encode(), hashlib.sha256) for address in addresses]
        if self._is_first:
            sockets = _accept(addresses[0], greetings[1:])
        else:
            sockets = [connect(addresses[0], PORT)]
            sockets[0].sendall(greetings[index])
        self._links = [link.makefile("rw") for link in sockets]

    def gather(self, value=None, *, only_for_first: bool = False) -> list:
        """Waits for every host, and returns the value of each. Large ones may be kept from all hosts but the first."""
        if not self._is_first:
            self._send(value)
            return self._receive()[0]
        values = [value, *self._receive()]
        self._send([] if only_for_first else values)
        return values

    def _send(self, value) -> None:
        for link in self._links:
            print(json.dumps(value), file=link, flush=True)

    def _receive(self) -> list:
        lines = [link.readline() for link in self._links]
        if not all(lines):
            raise SystemExit("another host has given up: see its output")
        return [json.loads(line) for line in lines]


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
