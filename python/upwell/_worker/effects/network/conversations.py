"""What a step has said on a socket, from connecting to closing. One that the log says was closed is not sent again.

A replay leaves its socket unconnected, and so always ready, and is given the answers while it says the same.
One that was open at the death is not in the log, since only sending it again can bring the server to where it was:
see `repeats`.
"""

from __future__ import annotations

import _socket
import collections
import contextlib
import copy
import errno
import functools
import io
import os
import sys
import threading
import time
import weakref
import zlib
from collections.abc import Callable
from select import POLLIN, POLLOUT
from types import FrameType
from typing import Any, NamedTuple

from upwell._core.process import attached, process, thread
from upwell._core.recording import exempted, recall, record, site_of, with_exempted_methods
from upwell._native import Nondeterminism, Recorder, TaskContext
from upwell._worker.effects.network import datagrams, drawn_sends, responses
from upwell._worker.patching import sites
from upwell._worker.replay import children, entropy, input_streams, open_transactions, outside, own_addresses, repeats
from upwell._worker.replay.outside import Request
from upwell._worker.replay.spawning import here

_ANSWER_BYTES = 100
"""What it takes to keep an empty one."""
_HANDSHAKE = b"\x16\x03"
"""Of TLS that is not `ssl.SSLSocket`'s, and so is seen only encrypted, by keys that native code has drawn."""
_WAS_SILENT, _IS_VOID = 1, 2
_TIMEOUT_S, _TICK_S = 5.0, 0.001
_UNFOLLOWED = "fileno", "detach", "recvfrom", "recvfrom_into", "recvmsg", "recvmsg_into", "sendto"
_ADDRESSES = "getpeername", "getsockname"
_SETUP_BY_SSL = "_create", "_real_connect"
_raw = _socket.socket

_open: dict[int, _Conversation] = {}
"""By the `id` of the socket."""
_unfollowed: weakref.WeakSet[Any] = weakref.WeakSet()
_asked = threading.local()
"""The sockets whose numbers a wait is asking for."""
_forker: bytes | None = None
"""The latest task or actor that has forked."""


def after_unlogged(_frame: FrameType, /) -> None:
    """A worker puts in its place what saves the process, since a replay would say it all again."""


class _Wait(NamedTuple):
    """What `select` or its kin found, in the bits of `poll`."""

    wanted: int
    ready: int
    times: int = 1


class _Handshake(NamedTuple):
    host: str | None


class _Answer(NamedTuple):
    sent_bytes: int
    checksum: int
    """Of all that had been sent by then."""
    delay_s: float
    content: bytes | Exception | _Wait | _Handshake | None
    """None is the closing."""


@with_exempted_methods
class _Conversation:
    """One that is live."""

    wire: Any = _raw
    """What sends and receives for it."""

    site: int | None = None
    opening: drawn_sends.Opening | None = None

    def __init__(self, log: Callable[[Any], None], site: int | None = None) -> None:
        self.thread, self.site = threading.get_ident(), site
        self.inner: list[Any] = []
        """The entries of the connections that its client has made beside it. None is one that cannot be replayed."""
        self._log, self._input_stream = log, Recorder.input_stream()
        self._answers: list[_Answer] = []
        self._sent_bytes = self._checksum = self._size_bytes = 0
        self._heard_at = time.monotonic()
        self._facts: dict[Any, Any] = {}
        self._group: set[_Conversation] = set()
        """Those that have been waited for together. Their answers fit only each other, so all are logged or none."""
        self._is_whole = False
        """It has been closed, and can be replayed."""
        self.is_number_shown = False
        """A wait has returned it, and it may be read or written unseen."""

    def give_up(self, sock: Any) -> None:
        _open.pop(id(sock), None)  # Another thread may have done so.
        self._end_opening()
        if Recorder.is_recording() or self.thread != threading.get_ident():
            _unfollowed.add(sock)

    def _end_opening(self) -> None:
        if self.opening:
            self.opening.end()
        self.opening = None

    def note_unrecorded_use(self) -> None:
        """If it is the first, that is a request which is logged by itself, or one that is meant to be repeated."""
        if self.site is not None and not self._sent_bytes and self.thread == threading.get_ident():
            was_paused = Recorder.set_paused(False)
            if Recorder.is_recording():
                record(self.site ^ _WAS_SILENT, None)
            Recorder.set_paused(was_paused)

    def send(self, sock: Any, name: str, data: Any, *args: Any) -> Any:
        really = functools.partial(getattr(self.wire, name), sock, data, *args)
        try:
            count = self.opening.send(sock, bytes_of(data), really) if self.opening else really()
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
        really = functools.partial(self.wire.recv, sock, size_bytes, flags)
        try:
            data: bytes = self.opening.across_restore(sock, really) if self.opening else really()
        except BlockingIOError:
            raise
        except OSError as error:
            self._note(type(error)(*error.args))
            raise
        self._end_opening()
        self._note(data)
        self._grow(sock, len(data))
        return data

    def _note(self, content: bytes | Exception | _Wait | _Handshake | None) -> None:
        before, self._heard_at = self._heard_at, time.monotonic()
        self._answers.append(_Answer(self._sent_bytes, self._checksum, self._heard_at - before, content))

    def _grow(self, sock: Any, size_bytes: int) -> None:
        self._size_bytes += size_bytes + _ANSWER_BYTES
        if self._size_bytes > responses.MAX_BODY_BYTES:
            self.give_up(sock)

    def keep_inner(self, place: int, entry: Any) -> None:
        self._size_bytes += sum(_ANSWER_BYTES + len(it.content) for it in entry[0] if isinstance(it.content, bytes))
        if self._size_bytes <= responses.MAX_BODY_BYTES:
            self.inner[place] = entry

    def note_wait(self, sock: Any, wanted: int, ready: int, beside: _Conversation) -> None:
        if beside._group is not self._group:
            smaller, larger = sorted((self._group, beside._group), key=len)
            larger |= (joiners := smaller | {self, beside})
            for member in joiners:
                member._group = larger
        last = self._answers[-1] if self._answers and self._answers[-1].sent_bytes == self._sent_bytes else None
        if last and isinstance(wait := last.content, _Wait) and wait[:2] == (wanted, ready):
            self._answers[-1] = last._replace(content=wait._replace(times=wait.times + 1))
            self._heard_at = time.monotonic()
        else:
            self._note(_Wait(wanted, ready))
            self._grow(sock, 0)

    def shake_hands(self, sock: Any, wire: Any) -> None:
        """All that follows is seen above the encryption."""
        self._end_opening()
        try:
            wire.shake_hands()
        except BaseException:
            self.give_up(sock)
            raise
        self.wire = wire
        self._note(_Handshake(sock.server_hostname))

    def fact(self, sock: Any, name: Any, ask: Callable[[], Any]) -> Any:
        """One that does not change, such as an address or a certificate."""
        self._facts[name] = copy.deepcopy(fact := ask())
        return fact

    def shut_down(self, sock: Any, how: int) -> None:
        self._end_opening()
        _raw.shutdown(sock, how)

    def close(self, sock: Any) -> None:
        del _open[id(sock)]
        input_stream = Recorder.input_stream()
        self._is_whole = all(self.inner) and self._is_all_seen()
        self._note(None)
        group, self._group = self._group or {self}, set()
        for member in group.intersection(list(_open.values())) if len(group) > 1 else ():
            member._size_bytes += self._size_bytes
        if all(
            it._is_whole and (it._input_stream and it._input_stream.step) == (input_stream and input_stream.step)
            for it in group
        ):
            for it in group:
                input_streams.run_as(it._input_stream, it._log, (it._answers, it._facts, it.inner))

    def _is_all_seen(self) -> bool:
        if not self.is_number_shown:
            return True
        ready = [it.content.ready for it in self._answers if isinstance(it.content, _Wait)]
        has_read = any(isinstance(it.content, bytes | Exception) for it in self._answers)
        return self._sent_bytes > 0 and (has_read or not any(it & POLLIN for it in ready))


@with_exempted_methods
class _Replay(_Conversation):
    _has_said_otherwise = False

    def __init__(self, address: Any, answers: list[_Answer], facts: dict[Any, Any], inner: list[Any]) -> None:
        self.thread, self._address, self._facts, self.inner = threading.get_ident(), address, facts, inner
        self._left, self._sent = collections.deque(answers), bytearray()
        self._answers = []
        self._sent_bytes = self._checksum = 0
        """Of what has been compared."""
        self._heard_at, self._how = time.monotonic(), -1
        self._polls = 0
        """In vain, since it last sent or received."""

    def give_up(self, sock: Any) -> None:
        """It has said something else, so it must have been another conversation."""
        if len(self._sent) > self._left[-1].sent_bytes or self._has_said_otherwise:
            repeats.refuse_second_version()
        repeats.turn_to_reserve()
        del _open[id(sock)]
        timeout, position, wire = sock.gettimeout(), 0, _raw
        sock.settimeout(timeout or _TIMEOUT_S)
        try:
            _raw.connect(sock, self._address)
            for answer in self._answers:
                wire.sendall(sock, self._sent[position : answer.sent_bytes])
                position = answer.sent_bytes
                if isinstance(answer.content, _Handshake):
                    self.wire.shake_hands()
                    wire = self.wire
                elif isinstance(answer.content, bytes) and not _comes_again(wire, sock, answer.content):
                    self._begin_again()
                    outside.report_change("what it received on a socket")
                    raise ConnectionResetError("a replay has used answers that the server no longer gives")
            wire.sendall(sock, self._sent[position:])
            if self._how >= 0:
                _raw.shutdown(sock, self._how)
        finally:
            sock.settimeout(timeout)

    def note_unrecorded_use(self) -> None:
        pass

    def _begin_again(self) -> None:
        """In another worker, which holds this conversation afresh. It returns if the step can log nothing new."""
        is_open = process.actor is None or (thread.run is not None and not thread.run.finished)
        if self.site is not None and is_open and Recorder.is_recording():
            record(self.site ^ _IS_VOID, None)
            Recorder.save()
            TaskContext(attached().session).report_outdated()
            while True:
                time.sleep(_TIMEOUT_S)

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
        self._has_said_otherwise = self._checksum != answer.checksum
        return not self._has_said_otherwise

    def _skip_waits(self, *, only_past: bool = False) -> _Answer:
        """A replay may wait less often than the first run did."""
        while isinstance((answer := self._left[0]).content, _Wait):
            if only_past and answer.sent_bytes >= len(self._sent):
                break
            self._left.popleft()
        return answer

    def receive(self, sock: Any, size_bytes: int, flags: int) -> bytes:
        # One that does not block, and was followed by a wait, had found nothing.
        answer = self._skip_waits(only_past=sock.gettimeout() == 0)
        waited_s = time.monotonic() - self._heard_at
        is_early = not isinstance(answer.content, bytes | Exception) or len(self._sent) < answer.sent_bytes
        is_patient = self._polls * _TICK_S < 2 * answer.delay_s + _TIMEOUT_S
        if sock.gettimeout() == 0 and (is_patient if is_early else waited_s < answer.delay_s):
            self._polls += 1
            time.sleep(_TICK_S)
            raise BlockingIOError(errno.EAGAIN, os.strerror(errno.EAGAIN))
        if is_early or not self._has_said(answer):
            self.give_up(sock)
            return self.wire.recv(sock, size_bytes, flags)  # type: ignore[no-any-return]
        self._left.popleft()
        if isinstance(content := answer.content, Exception):
            raise content
        assert isinstance(content, bytes)
        if content[size_bytes:]:
            self._left.appendleft(answer._replace(delay_s=0, content=content[size_bytes:]))
        self._heard_at, self._polls = time.monotonic(), 0
        self._answers.append(answer._replace(content=content[:size_bytes]))
        return content[:size_bytes]

    def recall_wait(self, wanted: int) -> int | None:
        """What the first run found. None if that did not wait here, and nothing is ready."""
        answer = self._skip_waits(only_past=True)
        wait, has_said = answer.content, answer.sent_bytes <= len(self._sent)
        if isinstance(wait, _Wait) and has_said and wait.wanted == wanted:
            self._left.popleft()
            if wait.times > 1:
                self._left.appendleft(answer._replace(content=wait._replace(times=wait.times - 1)))
            self._heard_at, self._polls, ready = time.monotonic(), 0, wait.ready
        elif not (ready := wanted & (POLLOUT | POLLIN * (has_said and isinstance(wait, bytes | Exception)))):
            return None
        if ready & POLLIN:
            self._left[0] = self._left[0]._replace(delay_s=0)
        return ready

    def is_overdue(self) -> bool:
        return time.monotonic() - self._heard_at > 2 * self._left[0].delay_s + _TIMEOUT_S

    def shake_hands(self, sock: Any, wire: Any) -> None:
        answer = self._skip_waits()
        is_same = answer.content == _Handshake(sock.server_hostname) and answer.sent_bytes == len(self._sent)
        if is_same and self._has_said(answer):
            self.wire = wire
            self._answers.append(self._left.popleft())
        else:
            self.give_up(sock)
            wire.shake_hands()

    def fact(self, sock: Any, name: Any, ask: Callable[[], Any]) -> Any:
        if name in self._facts or name in _ADDRESSES:
            return copy.deepcopy(self._facts.get(name, self._address))
        self.give_up(sock)
        return ask()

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


def _comes_again(wire: Any, sock: Any, content: bytes) -> bool:
    while content and (data := wire.recv(sock, len(content))) and content.startswith(data):
        content = content[len(data) :]
    return not content


def connect(frame: FrameType, sock: Any, address: Any) -> None:
    host = address[0] if isinstance(address, tuple) else "localhost"
    is_plain = sock.type == _socket.SOCK_STREAM and id(sock) not in _open
    is_plain = is_plain and (not hasattr(sock, "_sslobj") or _is_client_of_ssl(frame))
    if not is_plain or (here.logical_thread and here.logical_thread.loop):
        return _raw.connect(sock, address)
    if outer := _held_by_client(frame, sock):
        return _connect_inner(of(outer), sock, address)
    if not _open and not _unfollowed:
        drawn_sends.save_before_connecting(sock)
    past = recall(place := sites.at(frame, "connect", outside.describe(address)))
    open_transactions.compare_deed(place)
    site = past[0] if past else record(place, _new_site())
    request, opening = Request(site), drawn_sends.Opening(sock, site, address)
    while request.is_logged and recall(site ^ _IS_VOID):
        request = Request(site)
    if request.is_logged:
        _open[id(sock)] = replay = _Replay(address, *request.outcome())
        replay.site = site
        return None
    if may_die_too(str(host), address[1] if isinstance(address, tuple) else None):
        return _raw.connect(sock, address)
    if past and not recall(site ^ _WAS_SILENT):
        repeats.allow(f"a connection to {repeats.name_of(address)}")
    outside.save_news(only_reads=True)
    _open[id(sock)] = conversation = _Conversation(functools.partial(_log, request, site), site)
    conversation.opening = opening
    try:
        return exempted(_raw.connect)(sock, address)
    except BlockingIOError:
        raise
    except OSError as error:
        del _open[id(sock)]
        request.end(outside.raised(error))
        raise


def _is_client_of_ssl(frame: FrameType | None) -> bool:
    """Whether this is `ssl` setting up a client's socket, whose handshake will come next."""
    if not frame or frame.f_globals.get("__name__") != "ssl" or frame.f_code.co_name not in _SETUP_BY_SSL:
        return False
    names = frame.f_locals
    if frame.f_code.co_name == "_create":
        return names["do_handshake_on_connect"] and not names["server_side"]
    return bool(names["self"].do_handshake_on_connect)


def _log(request: Request, site: int, entry: Any) -> None:
    """One that has only connected may have been waiting for a server to start."""
    if any(it.sent_bytes or isinstance(it.content, bytes | Exception) for it in entry[0]):
        request.end(entry)
        Nondeterminism.take_for_draw()
        outside.save()
    else:
        record(site ^ _WAS_SILENT, None)


@exempted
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
        _open[id(sock)] = inner = _Replay(address, *outer.inner.pop(0))
        inner.site = outer.site
        return
    if outer and not isinstance(outer, _Replay):
        outer.inner.append(None)
        _open[id(sock)] = _Conversation(functools.partial(outer.keep_inner, len(outer.inner) - 1))
        return exempted(_raw.connect)(sock, address)
    _raw.connect(sock, address)


def may_die_too(host: str, port: int | None = None) -> bool:
    """Whether the other end may be this process, or its child. That is started again, and must be sent the same."""
    is_server = children.listens_at()
    return (
        is_server
        or (_forker is not None and _forker == datagrams.work_item_name())
        or responses.may_be_helper(host, port)
    )


def _new_site() -> int:
    return site_of(entropy.real_urandom(8))


def of(sock: Any, *, is_followed: bool = True) -> _Conversation | None:
    conversation = _open.get(id(sock))
    if conversation and not (is_followed and conversation.thread == threading.get_ident() and Recorder.is_recording()):
        if not Recorder.is_recording():
            conversation.note_unrecorded_use()
        conversation.give_up(sock)
        return None
    return conversation


def is_any_open() -> bool:
    return bool(_open)


def number_and_socket(thing: Any, number_of: Callable[[Any], int]) -> tuple[int, Any]:
    """Of what is to be waited for, which may wrap a socket. That is None unless it is followed."""
    outer, _asked.sockets = getattr(_asked, "sockets", None), []
    try:
        number = number_of(thing)
        return number, next((it for it in _asked.sockets if _raw.fileno(it) == number), None)
    finally:
        _asked.sockets = outer


def wait(
    sockets: list[Any], wanted: list[int], timeout_s: float | None, really: Callable[[], list[int]]
) -> list[int] | None:
    """What each is ready for. None if the caller must wait by itself, since not all of them can be followed."""
    found: list[Any] = [of(sock) for sock in sockets]
    kinds = set(map(type, found)) if len(set(found)) == len(found) else None
    if kinds == {_Conversation}:
        ready = really()
        for conversation, *its in zip(found, sockets, wanted, ready, strict=True):
            conversation.note_wait(*its, found[0])
        return ready
    while kinds == {_Replay}:
        past = list(map(_Replay.recall_wait, found, wanted))
        if any(past):
            return [it or 0 for it in past]
        if set(past) == {None} and (timeout_s is None or all(it.is_overdue() for it in found)):
            break
        if timeout_s is not None:
            time.sleep(timeout_s)
            return [0] * len(found)
    for sock in sockets:
        of(sock, is_followed=False)
    return None


def prepare_send(sock: Any) -> None:
    """As a rule the system call itself then waits for the save of all that it may show."""
    if _raw.family.__get__(sock) == _socket.AF_UNIX and id(sock) not in _open:  # Such as an event loop's own alarm.
        return
    outside.send_background_inputs()
    if not Nondeterminism.has_interception():
        Nondeterminism.hold_send()


def follow(cls: Any) -> None:
    describe = getattr(cls.__repr__, "__code__", None)

    def bare(self: Any, *, is_followed: bool = True) -> _Conversation | None:
        it = _open.get(id(self))
        return it and of(self, is_followed=is_followed and it.wire is _raw)

    def sending(name: str) -> Any:
        def send(self: Any, data: Any, *args: Any) -> Any:
            prepare_send(self)
            it = bare(self)
            return it.send(self, name, data, *args) if it else getattr(_raw, name)(self, data, *args)

        return send

    def sendmsg(self: Any, buffers: Any, *args: Any) -> Any:
        prepare_send(self)
        it = bare(self, is_followed=not args)
        return it.send(self, "send", b"".join(buffers)) if it else _raw.sendmsg(self, buffers, *args)

    def recv(self: Any, size_bytes: int, flags: int = 0, /) -> bytes:
        datagrams.note_listening(self)
        it = bare(self, is_followed=not flags & ~_socket.MSG_WAITALL)
        return it.receive(self, size_bytes, flags) if it else _raw.recv(self, size_bytes, flags)

    def recv_into(self: Any, buffer: Any, nbytes: int = 0, flags: int = 0) -> int:
        datagrams.note_listening(self)
        if id(self) not in _open or not 0 <= nbytes <= (size_bytes := len(bytes_of(buffer))):
            return _raw.recv_into(self, buffer, nbytes, flags)
        io.BytesIO().readinto(buffer)  # It raises, before anything is taken, if that cannot be written to.
        return io.BytesIO(recv(self, nbytes or size_bytes, flags)).readinto(buffer)

    def addressing(name: str) -> Any:
        real = getattr(_raw, name)

        def ask(self: Any) -> Any:
            address = it.fact(self, name, lambda: real(self)) if (it := of(self)) else real(self)
            if name == "getsockname" and process.actor and sites.is_by(sys._getframe(1), sites.Author.USER):
                own_addresses.note(sys._getframe(1), self, address, is_followed=it is not None)
            return address

        return ask

    def unfollowed(name: str, real: Any) -> Any:
        def use(self: Any, *args: Any, **keywords: Any) -> Any:
            if name == "sendto":
                prepare_send(self)
            elif sys._getframe(1).f_code is not describe:  # The warning for one that was never closed has its number.
                datagrams.note_listening(self)
            if id(self) in _open:
                _note_use(self, name, sys._getframe(1))
            return real(self, *args, **keywords)

        return use

    def closing(real: Any) -> Any:
        def close(self: Any) -> None:
            try:
                if it := of(self):
                    it.close(self)
            finally:
                exempted(real)(self)
            if self in _unfollowed or datagrams.end_conversation(self):
                _unfollowed.discard(self)
                after_unlogged(sys._getframe())

        return close

    def listen(self: Any, *args: Any) -> None:
        if _open and (outer := _held_by_client(sys._getframe(1), self)):
            of(outer, is_followed=False)  # No server would call back in a replay.
        children.listeners.add(self)
        _raw.listen(self, *args)

    methods = {"sendmsg": sendmsg, "recv": recv, "recv_into": recv_into, "listen": listen}
    methods["shutdown"] = lambda self, how: it.shut_down(self, how) if (it := of(self)) else _raw.shutdown(self, how)
    methods |= {name: sending(name) for name in ("send", "sendall")}
    methods |= {name: addressing(name) for name in _ADDRESSES}
    methods |= {name: unfollowed(name, getattr(cls, name)) for name in _UNFOLLOWED}
    methods |= {name: datagrams.sending(methods[name], may_die_too) for name in ("send", "sendall", "sendto")}
    methods |= {name: closing(getattr(cls, name)) for name in ("_real_close", "__del__")}
    for name, method in methods.items():
        sites.replace(cls, name, method)
    os.register_at_fork(before=_note_fork)


def _note_use(sock: Any, name: str, frame: FrameType) -> None:
    """Of a method that gives the descriptor away, or whose answers are not followed."""
    if name == "fileno" and (asked := getattr(_asked, "sockets", None)) is not None:
        asked.append(sock)
    elif _is_client_of_ssl(frame) and not hasattr(sock, "_sslobj"):
        if name == "detach" and of(sock):
            _open[id(frame.f_locals["self"])] = _open.pop(id(sock))
    else:
        of(sock, is_followed=name == "fileno" and _leaves_bytes_alone(frame))


def _leaves_bytes_alone(frame: FrameType) -> bool:
    """asyncio only waits on the number. Python 3.10's `makefile` only asks whether it is a terminal's."""
    caller = frame.f_back
    is_makefile = caller and (caller.f_globals.get("__name__"), caller.f_code.co_name) == ("socket", "makefile")
    return bool(is_makefile) or frame.f_globals.get("__package__") == "asyncio"


def _note_fork() -> None:
    global _forker
    if Recorder.is_recording():
        _forker = datagrams.work_item_name()
