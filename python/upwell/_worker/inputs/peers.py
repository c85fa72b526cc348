"""What subprocesses and servers answer.

A replay runs the command or sends the request again, since nothing here can tell what else that does. It is then given
the answer that was recorded. A conversation on a bare socket or pipe cannot be replayed, so it is checked.
"""

from __future__ import annotations

import hashlib
import sys
from typing import Any

from upwell._native import Recorder
from upwell._process import process
from upwell._recording import replayed, site_of, unrecorded
from upwell._worker.imports import when_imported
from upwell._worker.inputs import outside, responses, sites
from upwell._worker.overlap.spawning import here

_RECEIVED = site_of("received")

_received: Any = None
"""A hash of all that an actor's running call has received on sockets."""
_open_pipes: set[int] = set()


def install() -> None:
    when_imported("subprocess", _record_subprocesses)
    when_imported("socket", _check_sockets)
    when_imported("http.client", responses.install)


def end_call() -> None:
    """A task needs no such check: what it has read matters only through its calls, and those are compared."""
    global _received
    if _open_pipes:
        _open_pipes.clear()
        outside.touch_unrecorded()
    if _received:
        digest, _received = _received.digest(), None
        if replayed(_RECEIVED, lambda: digest) != digest:
            outside.report_change("what it received on a socket")


def take_open_pipes() -> bool:
    """For an actor whose calls overlap: whether any has talked to a process in a way that is not recorded."""
    had_any = bool(_open_pipes)
    _open_pipes.clear()
    return had_any


def _record_subprocesses(subprocess: Any) -> None:
    popen = subprocess.Popen
    start, communicate, wait = popen.__init__, popen.communicate, popen.wait

    def starting(self: Any, *args: Any, **keywords: Any) -> None:
        start(self, *args, **keywords)
        if (frame := sites.caller()) and not sites.is_importing(frame):
            self._is_recorded = True
            outside.touch()
            if process.actor and (self.stdout or self.stderr):
                _open_pipes.add(id(self))

    def communicating(self: Any, *args: Any, **keywords: Any) -> Any:
        if not hasattr(self, "_is_recorded") or not (frame := sites.caller()):
            return communicate(self, *args, **keywords)
        _open_pipes.discard(id(self))
        with unrecorded():
            present = *communicate(self, *args, **keywords), self.returncode
        site = sites.at(frame, "communicate")
        size_bytes = sum(len(stream or "") for stream in present[:2])
        outside.touch(size_bytes)
        is_large = size_bytes > outside.MAX_RECORDED_BYTES
        entry: Any = hashlib.sha1(repr(present).encode()).digest() if is_large else present
        past = replayed(site, lambda: entry)
        if isinstance(past, bytes) and past != entry:
            outside.report_change(f"the output of {self.args!r}")
        stdout, stderr, self.returncode = present if isinstance(past, bytes) else past
        return stdout, stderr

    def waiting(self: Any, *args: Any, **keywords: Any) -> Any:
        is_news = self.returncode is None and hasattr(self, "_is_recorded")
        status = wait(self, *args, **keywords)
        if is_news and (frame := sites.caller()):
            status = self.returncode = replayed(sites.at(frame, "wait"), lambda: status)
        return status

    for name, replacement in ("__init__", starting), ("communicate", communicating), ("wait", waiting):
        sites.replace(popen, name, replacement)


def _check_sockets(socket: Any) -> None:
    def note(data: Any) -> None:
        global _received
        actor = process.actor
        if actor and not actor.overlap and (branch := Recorder.branch()) and not branch.id:
            outside.touch(len(data))
            _received = _received or hashlib.sha1()
            _received.update(data)
        elif here.strand and Recorder.is_recording() and sys._getframe(2).f_code.co_name != "_read_from_self":
            here.strand.turns.warn_of_conversation("a socket")

    def watch(cls: Any) -> None:
        recv, recv_into = cls.recv, cls.recv_into

        def receiving(self: Any, *args: Any, **keywords: Any) -> Any:
            note(data := recv(self, *args, **keywords))
            return data

        def receiving_into(self: Any, buffer: Any, *args: Any, **keywords: Any) -> Any:
            count = recv_into(self, buffer, *args, **keywords)
            note(memoryview(buffer).cast("B")[:count])
            return count

        sites.replace(cls, "recv", receiving)
        sites.replace(cls, "recv_into", receiving_into)

    watch(socket.socket)
    when_imported("ssl", lambda ssl: watch(ssl.SSLSocket))
