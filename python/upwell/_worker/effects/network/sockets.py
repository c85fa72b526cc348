"""A conversation on a socket may not be in the log. So a checkpoint goes with the reply, and a replay is checked."""

from __future__ import annotations

import contextlib
import errno
import hashlib
import os
import socket
import stat
import sys
import time
from collections.abc import Iterator
from types import FrameType
from typing import Any

from upwell._core.process import process
from upwell._core.recording import replayed, site_of, unrecorded
from upwell._native import Recorder
from upwell._worker.effects.network import conversations, tls, waits
from upwell._worker.patching import sites
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.replay import children, disks, escapes, outside, owned
from upwell._worker.replay.spawning import here

_RECEIVED = site_of("received")

_received: Any = None
"""A hash of all that an actor's running call has received on sockets."""


def install() -> None:
    when_imported("socket", _check_sockets)


def end_call() -> None:
    """A task needs no such check: what it has read matters only through its calls, and those are compared."""
    global _received
    if _received:
        digest, _received = _received.digest(), None
        if replayed(_RECEIVED, lambda: digest) != digest:
            outside.report_change("what it received on a socket")


@contextlib.contextmanager
def binding(frame: FrameType, path: str) -> Iterator[None]:
    """A replay leaves out the removal that made room for a socket, and would find that of its lost attempt.

    That one may still listen, if its worker is frozen or leaving. So all attempts give theirs the same time.
    It may be of a later bind, so it waits for that one under a hidden name, where the next replay finds it too.
    """
    request = outside.Request(sites.at(frame, "bind", outside.path_of(path)))
    if not request.is_logged:
        stamp_ns = request.carry_out(lambda: None if disks.exists(path) else time.time_ns())
        outside.save()
    elif stamp_ns := request.outcome():
        with unrecorded(), contextlib.suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as probe:
            status = os.lstat(path)
            # One that is alive, but of another type, is not disturbed by the probe and gives another error.
            if stat.S_ISSOCK(status.st_mode) and (
                status.st_mtime_ns == stamp_ns or probe.connect_ex(path) == errno.ECONNREFUSED
            ):
                hidden = owned.hidden_name(path, f"{status.st_mtime_ns:016x}")
                is_ahead = status.st_mtime_ns == stamp_ns or stamp_ns < status.st_mtime_ns != status.st_ctime_ns
                os.rename(path, hidden) if is_ahead and not disks.exists(hidden) else os.unlink(path)
    yield
    if stamp_ns:
        with unrecorded(), contextlib.suppress(OSError):
            os.utime(path, ns=(stamp_ns, stamp_ns))
            status = os.lstat(hidden := owned.hidden_name(path, f"{stamp_ns:016x}"))
            try:  # The replay leaves out the changes to these too.
                os.chmod(path, stat.S_IMODE(status.st_mode))
                os.chown(path, status.st_uid, status.st_gid)
            finally:
                os.unlink(hidden)


def _check_sockets(socket: Any) -> None:
    def note(data: Any) -> None:
        global _received
        actor = process.actor
        reader: Any = sys._getframe(2)
        if reader.f_back and sites.is_by(reader, sites.Author.ENGINE):
            reader = reader.f_back
        is_talking = Recorder.is_recording() and reader.f_code.co_name != "_read_from_self"
        if is_talking:
            children.note_conversation()
        if actor and not actor.overlap and (input_stream := Recorder.input_stream()) and not input_stream.id:
            outside.touch_unrecorded()
            if is_talking:  # How much of its own alarm an event loop reads before it stops is a matter of timing.
                _received = _received or hashlib.sha1()
                _received.update(data)
        elif here.logical_thread and is_talking and not (actor and actor.may_have_output_snapshots()):
            here.logical_thread.turns.warn_of_conversation("a socket")

    def watch(cls: Any) -> None:
        recv, recv_into = cls.recv, cls.recv_into

        def receiving(self: Any, *args: Any, **keywords: Any) -> Any:
            note(data := recv(self, *args, **keywords))
            return data

        def receiving_into(self: Any, buffer: Any, *args: Any, **keywords: Any) -> Any:
            count = recv_into(self, buffer, *args, **keywords)
            note(conversations.bytes_of(buffer)[:count])
            return count

        sites.replace(cls, "recv", receiving)
        sites.replace(cls, "recv_into", receiving_into)

    def connecting(self: Any, address: Any) -> None:
        if Recorder.is_recording():
            children.note_conversation()
            escapes.note("it has a connection", lasts=True)
        asker = outside.asker()
        conversations.connect(asker[0], self, address) if asker else real_connect(self, address)

    real_connect = socket.socket.connect
    conversations.follow(socket.socket)
    waits.follow()
    sites.replace(socket.socket, "connect", connecting)
    watch(socket.socket)
    when_imported("ssl", lambda ssl: watch(ssl.SSLSocket))
    when_imported("ssl", tls.follow)
