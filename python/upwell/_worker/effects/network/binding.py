"""`socket.bind`. An earlier machine's name or address, which a replay is told, stands for this one's."""

from __future__ import annotations

import contextlib
import os
import socket
from typing import Any

from upwell._core import cluster
from upwell._core.recording import told
from upwell._worker.effects.network import addresses, datagrams, sockets
from upwell._worker.patching import sites
from upwell._worker.replay import outside

_real_host = socket.gethostname


def install() -> None:
    real = socket.socket.bind

    def bind(self: socket.socket, address: Any, /) -> None:
        if told and type(address) is tuple and address and type(host := address[0]) is str:
            if ("address", host) in told:
                address = cluster.node_address(), *address[1:]
            elif any((name, host) in told for name in ("gethostname", "getfqdn", "node")) or (
                ("gethostbyname", host) in told and not host.startswith("127.")
            ):
                address = _real_host(), *address[1:]
        path = os.fsdecode(address) if self.family == socket.AF_UNIX and isinstance(address, str | bytes) else ""
        path = path.partition("\0")[0]  # An abstract address begins with one.
        asker = outside.asker() if path else None
        with sockets.binding(asker[0], path) if asker else contextlib.nullcontext():
            datagrams.note_listening(self)
            addresses.bind(address, lambda: real(self, address))

    sites.replace(socket.socket, "bind", bind)
