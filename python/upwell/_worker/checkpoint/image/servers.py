"""Has each answer of a server in Python wait for an output snapshot, on a node with no interception. Elsewhere see
`nondeterminism/servers.rs`.

Its listeners are then bound again, and its clients find their connections reset.
"""

from __future__ import annotations

import contextlib
import functools
import os
import weakref
from collections.abc import Callable
from typing import Any

from upwell._core.recording import unrecorded
from upwell._worker.patching.import_hooks import when_imported

_SENDERS = "send", "sendall", "sendmsg", "sendfile"
_RECEIVERS = "recv", "recv_into", "recvmsg"
_GIVERS = "detach", "dup"


class Servers:
    def __init__(self, cover: Callable[[bool], None]) -> None:
        """`cover` has an output snapshot taken, and is told whether to wait for that."""
        self._cover = cover
        self._inodes: weakref.WeakKeyDictionary[Any, int] = weakref.WeakKeyDictionary()
        """Of the connections that Python has accepted, and of their listeners."""
        self._has_given_any_away = False
        self._is_fork = False
        os.register_at_fork(after_in_child=functools.partial(setattr, self, "_is_fork", True))
        when_imported("socket", self._watch)

    def inodes(self) -> list[int]:
        return [] if self._has_given_any_away else list(self._inodes.copy().values())

    def _watch(self, module: Any) -> None:
        plain, real_accept = module.socket, module.socket.accept
        methods = {name: self._after_output_snapshot(plain, name) for name in (*_SENDERS, *_GIVERS)}
        methods |= {name: self._before_output_snapshot(plain, name) for name in _RECEIVERS}
        accepted = type(plain.__name__, (plain,), {"__slots__": (), "__module__": plain.__module__, **methods})

        @functools.wraps(real_accept)
        def accept(listener: Any) -> Any:
            connection, address = real_accept(listener)
            if type(connection) is plain:
                connection.__class__ = accepted
                with unrecorded(), contextlib.suppress(OSError):  # Another thread may have closed the listener.
                    self._inodes.update((it, os.fstat(it.fileno()).st_ino) for it in (connection, listener))
            return connection, address

        plain.accept = accept

    def _after_output_snapshot(self, plain: type, name: str) -> Callable[..., Any]:
        def method(connection: Any, *args: Any, **keywords: Any) -> Any:
            if not self._is_fork and not self._has_given_any_away:
                # If so the output snapshot is declined, and then no earlier one is used.
                self._has_given_any_away |= name in _GIVERS
                self._cover(True)
            return getattr(plain, name)(connection, *args, **keywords)

        return functools.wraps(getattr(plain, name))(method)

    def _before_output_snapshot(self, plain: type, name: str) -> Callable[..., Any]:
        """What it is sent may have no answer."""

        def method(connection: Any, *args: Any, **keywords: Any) -> Any:
            received = getattr(plain, name)(connection, *args, **keywords)
            if received and not self._is_fork:
                self._cover(False)
            return received

        return functools.wraps(getattr(plain, name))(method)
