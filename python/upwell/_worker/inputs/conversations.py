"""What a step has said on a socket, from connecting to closing. One that the log says was closed is not sent again.

A replay leaves its socket unconnected, and so always ready, and is given the answers while it says the same.
One that was open at the death is not in the log, since only sending it again can bring the server to where it was.
"""

from __future__ import annotations

import _socket
import collections
import contextlib
import errno
import functools
import io
import os
import select
import sys
import threading
import time
import weakref
import zlib
from collections.abc import Callable
from types import FrameType
from typing import Any, NamedTuple

from upwell._native import Recorder
from upwell._recording import replayed, site_of
from upwell._worker.inputs import branches, datagrams, entropy, outside, responses, sites
from upwell._worker.inputs.outside import Request
from upwell._worker.overlap.spawning import here

_ANSWER_BYTES = 100
"""What it takes to keep an empty one."""
_HANDSHAKE = b"\x16\x03"
"""Of TLS, whose keys are drawn by native code."""
_PATIENCE_S, _TICK_S = 5.0, 0.001
_UNFOLLOWED = "fileno", "detach", "recvfrom", "recvfrom_into", "recvmsg", "recvmsg_into", "sendto"
_raw, _real_select = _socket.socket, select.select

_open: dict[int, _Conversation] = {}
"""By the `id` of the socket."""
_listeners: weakref.WeakSet[Any] = weakref.WeakSet()
_forker: bytes | None = None
"""The latest task or actor that has forked."""


class _Answer(NamedTuple):
    sent_bytes: int
    checksum: int
    """Of all that had been sent by then."""
    delay_s: float
    content: bytes | Exception | None
    """None is the closing."""


class _Conversation:
    """One that is live."""

    def __init__(self, log: Callable[[Any], None]) -> None:
        self.thread = threading.get_ident()
        self.inner: list[Any] = []
        """The entries of the connections that its client has made beside it. None is one that cannot be replayed."""
        self._log, self._branch = log, Recorder.branch()
        self._answers: list[_Answer] = []
        self._sent_bytes = self._checksum = self._size_bytes = 0
        self._heard_at = time.monotonic()
        self._addresses: dict[str, Any] = {}

    def give_up(self, sock: Any) -> None:
        _open.pop(id(sock), None)  # Another thread may have done so.

    def send(self, sock: Any, name: str, data: Any, *args: Any) -> Any:
        try:
            count = getattr(_raw, name)(sock, data, *args)
        except BlockingIOError:
            raise
        except BaseException:
            self.give_up(sock)
            raise
        sent = bytes_of(data)[:count]
        self._sent_bytes, self._checksum = self._sent_bytes + len(sent), zlib.crc32(sent, self._checksum)
        self._heard_at = time.monotonic()
        if sent[:2] == _HANDSHAKE or self._sent_bytes > responses.MAX_BODY_BYTES:
            self.give_up(sock)
        return count

    def receive(self, sock: Any, size_bytes: int, flags: int) -> bytes:
        try:
            data = _raw.recv(sock, size_bytes, flags)
        except BlockingIOError:
            raise
        except OSError as error:
            self._note(type(error)(*error.args))
            raise
        self._note(data)
        self._size_bytes += len(data) + _ANSWER_BYTES
        if self._size_bytes > responses.MAX_BODY_BYTES:
            self.give_up(sock)
        return data

    def _note(self, content: bytes | Exception | None) -> None:
        before, self._heard_at = self._heard_at, time.monotonic()
        self._answers.append(_Answer(self._sent_bytes, self._checksum, self._heard_at - before, content))

    def keep_inner(self, place: int, entry: Any) -> None:
        self._size_bytes += sum(_ANSWER_BYTES + len(it.content) for it in entry[0] if isinstance(it.content, bytes))
        if self._size_bytes <= responses.MAX_BODY_BYTES:
            self.inner[place] = entry

    def select(self, sock: Any, wanted: list[bool], timeout: float | None) -> list[bool]:
        """Whether it can be read, can be written to, and has urgent data, as far as each is `wanted`."""
        reading, writing, urgent = ([_raw.fileno(sock)] * it for it in wanted)
        return list(map(bool, _real_select(reading, writing, urgent, timeout)))

    def address(self, sock: Any, name: str) -> Any:
        return self._addresses.setdefault(name, getattr(_raw, name)(sock))

    def shut_down(self, sock: Any, how: int) -> None:
        _raw.shutdown(sock, how)

    def close(self, sock: Any) -> None:
        del _open[id(sock)]
        branch = Recorder.branch()
        if all(self.inner) and (branch and branch.step) == (self._branch and self._branch.step):
            self._note(None)
            branches.run_as(self._branch, self._log, (self._answers, self._addresses, self.inner))


class _Replay(_Conversation):
    def __init__(self, address: Any, answers: list[_Answer], addresses: dict[str, Any], inner: list[Any]) -> None:
        self.thread, self._address, self._addresses, self.inner = threading.get_ident(), address, addresses, inner
        self._left, self._sent = collections.deque(answers), bytearray()
        self._answers = []
        self._sent_bytes = self._checksum = 0
        """Of what has been compared."""
        self._heard_at, self._how = time.monotonic(), -1
        self._polls = 0
        """In vain, since it last sent or received."""

    def give_up(self, sock: Any) -> None:
        """It has said something else, so it must have been another conversation."""
        del _open[id(sock)]
        timeout, position = sock.gettimeout(), 0
        sock.settimeout(timeout or _PATIENCE_S)
        try:
            _raw.connect(sock, self._address)
            for answer in self._answers:
                _raw.sendall(sock, self._sent[position : answer.sent_bytes])
                position = answer.sent_bytes
                if isinstance(answer.content, bytes) and not _comes_again(sock, answer.content):
                    outside.report_change("what it received on a socket")
                    raise ConnectionResetError("a replay has used answers that the server no longer gives")
            _raw.sendall(sock, self._sent[position:])
            if self._how >= 0:
                _raw.shutdown(sock, self._how)
        finally:
            sock.settimeout(timeout)

    def send(self, sock: Any, name: str, data: Any, *args: Any) -> Any:
        self._sent += (sent := bytes_of(data))
        self._heard_at, self._polls = time.monotonic(), 0
        if len(self._sent) > self._left[-1].sent_bytes:
            self.give_up(sock)
        return len(sent) if name == "send" else None

    def _has_said(self, answer: _Answer) -> bool:
        if len(self._sent) < answer.sent_bytes:
            return False
        self._checksum = zlib.crc32(self._sent[self._sent_bytes : answer.sent_bytes], self._checksum)
        self._sent_bytes = answer.sent_bytes
        return self._checksum == answer.checksum

    def receive(self, sock: Any, size_bytes: int, flags: int) -> bytes:
        answer, waited_s = self._left[0], time.monotonic() - self._heard_at
        is_early = answer.content is None or len(self._sent) < answer.sent_bytes
        is_patient = self._polls * _TICK_S < 2 * answer.delay_s + _PATIENCE_S
        if sock.gettimeout() == 0 and (is_patient if is_early else waited_s < answer.delay_s):
            self._polls += 1
            time.sleep(_TICK_S)
            raise BlockingIOError(errno.EAGAIN, os.strerror(errno.EAGAIN))
        if is_early or not self._has_said(answer):
            self.give_up(sock)
            return _raw.recv(sock, size_bytes, flags)
        self._left.popleft()
        if isinstance(content := answer.content, Exception):
            raise content
        assert content is not None
        if content[size_bytes:]:
            self._left.appendleft(answer._replace(delay_s=0, content=content[size_bytes:]))
        self._heard_at, self._polls = time.monotonic(), 0
        self._answers.append(answer._replace(content=content[:size_bytes]))
        return content[:size_bytes]

    def select(self, sock: Any, wanted: list[bool], timeout: float | None) -> list[bool]:
        """An answer is there once all that it followed has been said, and it has had as long as it first took."""
        answer, waited_s = self._left[0], time.monotonic() - self._heard_at
        is_early = answer.content is None or len(self._sent) < answer.sent_bytes
        if wanted[1]:
            return [wanted[0] and not is_early and waited_s >= answer.delay_s, True, False]
        if wanted[0] and not is_early and (timeout is None or waited_s + timeout >= answer.delay_s):
            return [True, False, False]
        if timeout is None or waited_s > 2 * answer.delay_s + _PATIENCE_S:
            self.give_up(sock)
            return super().select(sock, wanted, timeout)
        time.sleep(timeout)
        return [False] * 3

    def address(self, sock: Any, name: str) -> Any:
        return self._addresses.get(name, self._address)

    def shut_down(self, sock: Any, how: int) -> None:
        self._how = how

    def close(self, sock: Any) -> None:
        if self._has_said(self._left[-1]):
            del _open[id(sock)]
        else:
            with contextlib.suppress(OSError):
                self.give_up(sock)


def bytes_of(buffer: Any) -> memoryview:
    try:
        return memoryview(buffer).cast("B")
    except (TypeError, ValueError):  # A socket takes more, such as an array of dates, or of no rows.
        return memoryview(b"".join([buffer]))


def _comes_again(sock: Any, content: bytes) -> bool:
    while content and (data := _raw.recv(sock, len(content))) and content.startswith(data):
        content = content[len(data) :]
    return not content


def connect(frame: FrameType, sock: Any, address: Any) -> None:
    host = address[0] if isinstance(address, tuple) else "localhost"
    is_plain = sock.type == _socket.SOCK_STREAM and not hasattr(sock, "_sslobj") and id(sock) not in _open
    if not is_plain or (here.strand and here.strand.loop):
        return _raw.connect(sock, address)
    if outer := _held_by_client(frame, sock):
        return _connect_inner(_of(outer), sock, address)
    request = Request(replayed(sites.at(frame, "connect", outside.describe(address)), _new_site))
    if request.is_logged:
        _open[id(sock)] = _Replay(address, *request.outcome())
        return None
    if may_die_too(str(host)):
        return _raw.connect(sock, address)
    outside.save_news()
    _open[id(sock)] = _Conversation(functools.partial(_log, request))
    try:
        return _raw.connect(sock, address)
    except BlockingIOError:
        raise
    except OSError as error:
        del _open[id(sock)]
        request.end(outside.raised(error))
        raise


def _log(request: Request, entry: Any) -> None:
    """One that has only connected may have been waiting for a server to start."""
    answers = entry[0]
    if len(answers) > 1 or answers[0].sent_bytes:
        request.end(entry)
        outside.save()


def _held_by_client(frame: FrameType | None, sock: Any) -> Any:
    """Another connection of the library's object that is making this one, as FTP has for its commands."""
    while frame and frame.f_globals.get("__name__") == "socket":
        frame = frame.f_back
    if not frame or sites.is_by(frame, sites.Author.USER) or "self" not in frame.f_code.co_varnames:
        return None
    for held in list(getattr(frame.f_locals.get("self"), "__dict__", {}).values()):
        if issubclass(type(held), _raw) and held is not sock:
            with contextlib.suppress(OSError):
                if id(held) in _open or isinstance(_raw.getpeername(held), tuple):
                    return held
    return None


def _connect_inner(outer: _Conversation | None, sock: Any, address: Any) -> None:
    """The server expects both or neither, so they are logged as one."""
    if isinstance(outer, _Replay) and outer.inner:
        _open[id(sock)] = _Replay(address, *outer.inner.pop(0))
        return
    if outer and not isinstance(outer, _Replay):
        outer.inner.append(None)
        _open[id(sock)] = _Conversation(functools.partial(outer.keep_inner, len(outer.inner) - 1))
    _raw.connect(sock, address)


def may_die_too(host: str) -> bool:
    """Whether the other end may be this process, or its child. That is started again, and must be sent the same."""
    is_server = any(_raw.fileno(it) >= 0 for it in list(_listeners))
    return is_server or (_forker is not None and _forker == datagrams.job_name()) or responses.may_be_helper(host)


def _new_site() -> int:
    return site_of(entropy.real_urandom(8))


def _of(sock: Any, *, is_followed: bool = True) -> _Conversation | None:
    conversation = _open.get(id(sock))
    if conversation and not (is_followed and conversation.thread == threading.get_ident() and Recorder.is_recording()):
        conversation.give_up(sock)
        return None
    return conversation


def follow(cls: Any) -> None:
    def sending(name: str) -> Any:
        def send(self: Any, data: Any, *args: Any) -> Any:
            it = _of(self)
            return it.send(self, name, data, *args) if it else getattr(_raw, name)(self, data, *args)

        return send

    def sendmsg(self: Any, buffers: Any, *args: Any) -> Any:
        it = _of(self, is_followed=not args)
        return it.send(self, "send", b"".join(buffers)) if it else _raw.sendmsg(self, buffers, *args)

    def recv(self: Any, size_bytes: int, flags: int = 0, /) -> bytes:
        datagrams.note_listening(self)
        it = _of(self, is_followed=not flags & ~_socket.MSG_WAITALL)
        return it.receive(self, size_bytes, flags) if it else _raw.recv(self, size_bytes, flags)

    def recv_into(self: Any, buffer: Any, nbytes: int = 0, flags: int = 0) -> int:
        datagrams.note_listening(self)
        if id(self) not in _open or not 0 <= nbytes <= (size_bytes := len(bytes_of(buffer))):
            return _raw.recv_into(self, buffer, nbytes, flags)
        io.BytesIO().readinto(buffer)  # It raises, before anything is taken, if that cannot be written to.
        return io.BytesIO(recv(self, nbytes or size_bytes, flags)).readinto(buffer)

    def addressing(name: str) -> Any:
        return lambda self: it.address(self, name) if (it := _of(self)) else getattr(_raw, name)(self)

    def unfollowed(name: str, real: Any) -> Any:
        def use(self: Any, *args: Any, **keywords: Any) -> Any:
            if name != "sendto":
                datagrams.note_listening(self)
            if id(self) in _open:  # asyncio only waits on its number.
                _of(self, is_followed=name == "fileno" and sys._getframe(1).f_globals.get("__package__") == "asyncio")
            return real(self, *args, **keywords)

        return use

    def closing(real: Any) -> Any:
        def close(self: Any) -> None:
            try:
                if it := _of(self):
                    it.close(self)
            finally:
                real(self)

        return close

    def listen(self: Any, *args: Any) -> None:
        if _open and (outer := _held_by_client(sys._getframe(1), self)):
            _of(outer, is_followed=False)  # No server would call back in a replay.
        _listeners.add(self)
        _raw.listen(self, *args)

    methods = {"sendmsg": sendmsg, "recv": recv, "recv_into": recv_into, "listen": listen}
    methods["shutdown"] = lambda self, how: it.shut_down(self, how) if (it := _of(self)) else _raw.shutdown(self, how)
    methods |= {name: sending(name) for name in ("send", "sendall")}
    methods |= {name: addressing(name) for name in ("getpeername", "getsockname")}
    methods |= {name: unfollowed(name, getattr(cls, name)) for name in _UNFOLLOWED}
    methods |= {name: datagrams.sending(methods[name], may_die_too) for name in ("send", "sendall", "sendto")}
    methods |= {name: closing(getattr(cls, name)) for name in ("_real_close", "__del__")}
    for name, method in methods.items():
        sites.replace(cls, name, method)
    sites.replace(select, "select", _select)
    os.register_at_fork(before=_note_fork)


def _select(*args: Any) -> Any:
    """Only of one socket, since nothing says in which order several were ready."""
    if not _open or len(args) not in (3, 4) or not all(type(it) in (list, tuple) and len(it) < 2 for it in args[:3]):
        return _real_select(*args)
    given = [*args[0], *args[1], *args[2]]
    if len(set(map(id, given))) != 1 or not (conversation := _of(given[0])):
        return _real_select(*args)
    ready = conversation.select(given[0], list(map(bool, args[:3])), args[3] if args[3:] else None)
    return tuple([given[0]] * it for it in ready)


def _note_fork() -> None:
    global _forker
    if Recorder.is_recording():
        _forker = datagrams.job_name()
