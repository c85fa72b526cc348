"""A fork server for each interpreter and set of `env_vars`, since Python and its libraries read many as they start.

A node knows such a set only by its hash. So the first worker that is asked for is a *scout*, a plain one, which finds
the variables in the code that it is sent, hands them to the node's fork server, and gives way. That fork server then
starts another with them, and passes on to it each later request for the same.
"""

from __future__ import annotations

import contextlib
import json
import os
import re
import socket
import struct
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from upwell._launch import FALLBACK_PATH
from upwell._native import memory_file

REQUEST = struct.Struct("<Q")
"""For one worker, with the variables that have this hash. 0 is for none."""
VARIABLE = "UPWELL_TEMPLATE"
"""Tells a fork server that another has started: its node's PID, the descriptor for reports, and the node's
directory."""
NODES_VARIABLES = "UPWELL_SOCKET", "UPWELL_NODE_ADDRESS", "UPWELL_NODE_KEY_FILE"
"""By which a worker's node is found."""

_IDLE_LIFETIME_S = 60.0
_MAX_IDLE_FORK_SERVERS = 8
_MAX_KNOWN = 4096
_MAX_FAILED_STARTS = 3
_LONGEST_EARLY_BYTES = 100_000


def is_set_later(name: str, value: str) -> bool:
    """A fork server must know the node's own GPUs, among which a work item is given some. And `exec` refuses a very
    long one."""
    return name == "CUDA_VISIBLE_DEVICES" or len(os.fsencode(value)) > _LONGEST_EARLY_BYTES


def expand(variables: dict[str, str]) -> dict[str, str]:
    """`${NAME}` stands for the node's own value of that variable, or for nothing."""
    return {name: re.sub(r"\$\{[A-Z0-9_]+\}", "", os.path.expandvars(value)) for name, value in variables.items()}


class Start(NamedTuple):
    """How a fork server is started."""

    variables: dict[str, str]
    python: list[str] | None = None
    """If not by the node's own. It may not last, so a scout sees to it again before each start."""
    directory: str = "/"
    """An empty or relative entry of a search path must not lead to the node's directory, where others may write."""
    has_engine: bool = False
    """Otherwise that Python is shown the node's packages, behind its own."""


@dataclass
class Origin:
    """How a worker was started."""

    key: int = 0
    has_variables: bool = False
    mailbox: socket.socket | None = None
    """Only a scout has one."""
    has_failed: bool = False
    """No interpreter would start with its variables."""

    def close(self) -> None:
        """An image brings its own variables."""
        if self.mailbox:
            self.mailbox.close()

    def report(self, start: Start) -> None:
        assert self.mailbox
        with open(memory_file("variables"), "w+") as file:
            json.dump(start, file)
            file.seek(0)
            socket.send_fds(self.mailbox, [REQUEST.pack(self.key)], [file.fileno()])


@dataclass
class _ForkServer:
    start: Start
    link: socket.socket | None = None
    """It takes requests by this, and answers once when it is ready. After a hang-up it ends with its last worker."""
    is_ready: bool = False
    early_requests: int = 0
    failed_starts: int = 0
    used_at: float = field(default_factory=time.monotonic)
    was_asked: bool = False

    def has_ended(self) -> bool:
        return not self.link and (self.was_asked or time.monotonic() > self.used_at + _IDLE_LIFETIME_S)

    def hang_up(self) -> None:
        if self.link:
            self.link.close()
        self.link, self.is_ready = None, False


class ForkServers:
    """Those that the node's own fork server has started."""

    def __init__(self, variables: dict[str, str], reports: int) -> None:
        self._variables, self._reports = variables, reports
        self._inbox, self._mailbox = socket.socketpair(socket.AF_UNIX, socket.SOCK_DGRAM)
        self._inbox.setblocking(False)
        self._known: dict[int, _ForkServer] = {}
        """From the one that was used longest ago."""
        self._unserved: list[Origin] = []

    def sockets(self) -> list[socket.socket]:
        return [self._inbox, *(fork_server.link for fork_server in self._known.values() if fork_server.link)]

    def poll(self, keys: list[int]) -> list[Origin]:
        """Takes the node's requests. Returns the workers that the caller is to fork itself."""
        self._hear_scouts()
        for key, fork_server in list(self._known.items()):
            self._hear(key, fork_server)
        for key in keys:
            self._request(key)
        idle = [fork_server for fork_server in self._known.values() if fork_server.is_ready]
        for place, fork_server in enumerate(reversed(idle)):
            if place >= _MAX_IDLE_FORK_SERVERS or time.monotonic() > fork_server.used_at + _IDLE_LIFETIME_S:
                fork_server.hang_up()
        ended = [key for key, it in self._known.items() if it.start.python and it.has_ended()]
        for key in {*list(self._known)[:-_MAX_KNOWN], *ended}:
            self._known.pop(key).hang_up()
        unserved, self._unserved = self._unserved, []
        return unserved

    def close(self, origin: Origin) -> None:
        """In a worker that has just been forked."""
        for each in self.sockets():
            each.close()
        if not origin.mailbox:
            self._mailbox.close()

    def _hear_scouts(self) -> None:
        with contextlib.suppress(BlockingIOError):
            while True:
                key, (descriptor,), _, _ = socket.recv_fds(self._inbox, REQUEST.size, 1)
                with open(descriptor) as file:
                    self._known.setdefault(REQUEST.unpack(key)[0], _ForkServer(Start(*json.load(file))))

    def _hear(self, key: int, fork_server: _ForkServer) -> None:
        if not fork_server.link:
            return
        try:
            is_alive = bool(fork_server.link.recv(1))
        except BlockingIOError:
            return
        except OSError:
            is_alive = False
        early, fork_server.early_requests = fork_server.early_requests, 0
        if is_alive:
            fork_server.is_ready, fork_server.failed_starts = True, 0
            return
        fork_server.failed_starts += not fork_server.is_ready
        fork_server.hang_up()
        for _ in range(early):
            self._request(key)
        if not fork_server.link:
            fork_server.failed_starts = 0

    def _request(self, key: int) -> None:
        if not (fork_server := self._known.pop(key, None)):
            return self._unserved.append(Origin(key, mailbox=self._mailbox if key else None))
        self._known[key], fork_server.used_at, fork_server.was_asked = fork_server, time.monotonic(), True
        if not fork_server.link and fork_server.failed_starts < _MAX_FAILED_STARTS:
            fork_server.link = self._start(fork_server.start)
        if not fork_server.link:
            return self._unserved.append(Origin(key, has_failed=True))
        fork_server.early_requests += not fork_server.is_ready
        with contextlib.suppress(OSError):  # The node asks again.
            fork_server.link.send(REQUEST.pack(key))

    def _start(self, start: Start) -> socket.socket:
        """If it cannot be started, the link is found to have hung up."""
        link, theirs = socket.socketpair()
        link.setblocking(False)
        early = {name: value for name, value in start.variables.items() if not is_set_later(name, value)}
        # A program may pass on all of its own variables, and so the socket of another node.
        own = {name: self._variables[name] for name in NODES_VARIABLES}
        own[FALLBACK_PATH] = "" if start.has_engine else os.pathsep.join(sys.path)
        command = [*(start.python or [sys.executable, "-u"]), *(it for it in sys.orig_argv[1:] if it != "-u")]
        actions = [(os.POSIX_SPAWN_DUP2, theirs.fileno(), 0)]
        os.set_inheritable(self._reports, True)
        with theirs, _within(start.directory) as directory:
            environment = self._variables | early | own | {VARIABLE: f"{os.getppid()} {self._reports} {directory}"}
            try:
                os.posix_spawn(command[0], command, environment, file_actions=actions)
            except (OSError, ValueError) as error:
                print(f"upwell: cannot start Python with a runtime_env's variables: {error}", file=sys.stderr)
        os.set_inheritable(self._reports, False)
        return link


@contextlib.contextmanager
def _within(other: str) -> Iterator[str]:
    directory = "/"
    with contextlib.suppress(OSError):
        directory = os.getcwd()
    os.chdir(other if os.path.isdir(other) else "/")
    try:
        yield directory
    finally:
        with contextlib.suppress(OSError):
            os.chdir(directory)
