"""An async actor's connections. All that they bring is mail, so a replay is given the same and needs no server.

A *conversation* is a connection, or one HTTP request on it. One that had ended is never sent again. One that was open
at the death is, on a new connection, and goes on if that is given the same answers.
"""

from __future__ import annotations

import _socket
import asyncio
import collections
import contextlib
import contextvars
import errno
import functools
import io
import os
import pickle
import time
import types
import weakref
from asyncio import constants, transports, trsock
from typing import TYPE_CHECKING, Any

from upwell._worker.concurrency.wires import Dial, Wire
from upwell._worker.replay import local_classes, outside, repeats

if TYPE_CHECKING:
    from upwell._worker.concurrency.eventloop import Loop

_MAX_RECORD_BYTES = 64 << 20
"""What is received is left out once the record since the last checkpoint is this long."""
_MAX_RESENT_BYTES = 16 << 20
"""A conversation that has lasted for this much of the record no longer keeps its actor from having an image."""
_RELAY_REST_S = 0.005
"""For the relay to get back to its wait, where an image can hold it."""
_MAX_QUIET_ROUNDS = 64

Event = tuple[int, str, Any]


class Connections:
    """Those of one loop."""

    def __init__(self, loop: Loop) -> None:
        self.open: dict[int, Transport] = {}
        self.news: collections.deque[tuple[Transport, Wire | None, str, Any]] = collections.deque()
        self.behind: dict[Transport, None] = {}
        """Those that a replay has used, and that have no wire."""
        self.has_unsaved_end = False
        self._loop, self._rounds = loop, 0
        self._left_out: list[tuple[Transport, Wire, int | None]] = []
        """Of the image that is being taken, with their descriptors."""

    def post(self, transport: Transport, wire: Wire | None, kind: str, detail: Any) -> None:
        """For any thread."""
        self.news.append((transport, wire, kind, detail))
        if self._loop.mailbox.is_idle:
            self._loop._write_to_self()

    def end_round(self, *, is_last: bool) -> None:
        """After a replay the loop first does what it can, since that may end a conversation."""
        if self.has_unsaved_end:
            self.has_unsaved_end = False
            outside.save()
        if self.behind and not self._loop.logical_thread.part.readings:
            self._rounds += 1
            if is_last or self._rounds > _MAX_QUIET_ROUNDS:
                behind, self.behind, self._rounds = self.behind, {}, 0
                for transport in behind:
                    transport.go_live()

    def forget(self, transport: Transport) -> None:
        self.open.pop(transport.number, None)
        self.behind.pop(transport, None)

    def take_in(self) -> list[Event]:
        """Returns what to record."""
        events, turns = [], self._loop.logical_thread.turns
        for _ in range(len(self.news)):
            transport, wire, kind, detail = self.news.popleft()
            if wire is not transport.wire:
                continue
            transport.deliver(kind, detail)
            if kind == "data" and turns.script.recorded_bytes > _MAX_RECORD_BYTES:
                turns.warn_of_conversation("over 64 MB from sockets")
                detail = None
            elif kind == "lost" and detail:
                detail = outside.raised(detail).error
            events.append((transport.number, kind, local_classes.dumps(detail)))
        return events

    def repeat(self, events: list[Event]) -> bool:
        """Returns whether it could."""
        for number, kind, pickled in events:
            if number not in self.open or ((detail := pickle.loads(pickled)) is None and kind == "data"):
                return False
            self.open[number].deliver(kind, detail)
        return True

    needs_rest = True

    def before_snapshot(self) -> list[int]:
        """An image holds no socket. One that is idle is opened again for its next request.

        The others could be sent again only from the log. Once that is long, a recovered actor finds them reset.
        """
        total_bytes = self._loop.logical_thread.turns.script.total_bytes
        talking = [(it, it.wire) for it in self.open.values() if it.wire and not it.is_idle]
        if any(total_bytes - it.began_at_bytes > _MAX_RESENT_BYTES for it, _ in talking):
            self._left_out = [(transport, wire, wire.ask("suspend")) for transport, wire in talking]
        for transport in list(self.open.values()):
            if transport.is_idle and (wire := transport.wire):
                transport.wire = None
                wire.ask("hang_up")
        if self._left_out:
            time.sleep(_RELAY_REST_S)
        return [descriptor for _, _, descriptor in self._left_out if descriptor is not None]

    def after_snapshot(self, *, is_restored: bool) -> None:
        left_out, self._left_out = self._left_out, []
        for transport, wire, descriptor in left_out:
            if not is_restored:
                wire.send("resume")
                continue
            if descriptor is not None:
                with contextlib.closing(_socket.socket(_socket.AF_UNIX)) as unconnected:
                    os.dup2(unconnected.fileno(), descriptor, inheritable=False)
            transport.wire, transport.is_cut, self.behind[transport] = None, True, None
            wire.send("abort")


class _Absent(types.SimpleNamespace):
    """A replay's socket, or its TLS session."""

    def __getattr__(self, _name: str) -> Any:
        return lambda *_: None


class _Socket:
    """The relay closes the real one as soon as it is reset, which the actor's loop has yet to hear of."""

    def __init__(self, real: Any, transport: Transport) -> None:
        self._real, self._transport = real, weakref.ref(transport)

    def __getattr__(self, name: str) -> Any:
        def call(*args: Any) -> Any:
            try:
                return found(*args)
            except OSError as error:
                if error.errno != errno.EBADF or not (transport := self._transport()) or not transport._is_made:
                    raise
                details = transport._extra
                return {"getsockopt": 0, "getsockname": details["sockname"], "getpeername": details["peername"]}.get(
                    name
                )

        return call if callable(found := getattr(self._real, name)) else found


_FlowControl: Any = transports._FlowControlMixin


class Transport(_FlowControl):  # type: ignore[misc]
    _sendfile_compatible = constants._SendfileMode.FALLBACK
    _loop: Loop
    _protocol_paused: bool

    _has_past_writes = False
    """A replay has written in its open conversation."""

    def __init__(self, loop: Loop, factory: Any, dial: Dial, tls: Any) -> None:
        super().__init__(loop=loop)
        self.number = loop.logical_thread.made = loop.logical_thread.made + 1
        self.wire: Wire | None = None
        self.is_idle = False
        """It is between two HTTP requests."""
        self.is_cut = False
        """The start of its conversation is behind the image that it has come back in."""
        self.began_at_bytes = loop.logical_thread.turns.script.total_bytes
        self._protocol: Any = None
        self._factory, self._dial, self._tls, self._context = factory, dial, tls, contextvars.copy_context()
        self._held: list[tuple[Any, ...]] = []
        """What a new wire must do to come to where the conversation is."""
        self._unread: collections.deque[tuple[str, Any]] = collections.deque()
        self._opening: asyncio.Future[None] | None = None
        self._unsent_bytes = 0
        """At most. The wire is asked when it matters."""
        self._is_made = self._is_closing = self._is_paused = self._has_eof = self._has_sent_eof = False
        self._is_unanswered = self._is_unsaved = self._has_written = False
        self._is_change = True
        loop.mailbox.connections.open[self.number] = self

    def __reduce__(self) -> tuple[Any, ...]:
        raise TypeError("cannot pickle a connection")

    async def open(self) -> None:
        self._opening = self._loop.create_future()
        if self.wire:
            self.wire.send("describe")
            self.wire.send("pass_on")
        else:
            self._need_wire()
        try:
            await self._opening
        except BaseException:
            self.abort()
            raise

    async def start_tls(self, protocol: Any, context: Any, options: dict[str, Any]) -> None:
        self._protocol, self._tls = protocol, context
        self._send("start_tls", context, options)
        await self.open()

    def begin_request(self, method: str, *, is_change: bool) -> None:
        self.is_idle, self._is_change = False, is_change
        self.began_at_bytes = self._loop.logical_thread.turns.script.total_bytes
        if method != "HEAD":
            self._send("await_response")

    def end_request(self) -> None:
        """It has been answered, or given up."""
        self.is_idle, self.is_cut = True, False
        self._end_conversation()

    def _end_conversation(self) -> None:
        self._held.clear()
        self._is_unanswered = self._has_written = self._has_past_writes = False
        self._loop.mailbox.connections.has_unsaved_end |= self._is_unsaved
        self._is_unsaved = False

    def _is_replaying(self) -> bool:
        return bool(self._loop.logical_thread.part.readings)

    def _send(self, *command: Any) -> None:
        if self.wire:
            self.wire.send(*command)
        else:
            self._held.append(command)
            self._need_wire()

    def _need_wire(self) -> None:
        behind = self._loop.mailbox.connections.behind
        if self._is_replaying() or self in behind:
            behind[self] = None
        else:
            self.go_live()

    def go_live(self) -> None:
        connections = self._loop.mailbox.connections
        if self.wire or self.number not in connections.open:
            return
        if (self._is_closing or self._has_eof) and not self._is_unanswered:
            return connections.post(self, None, "lost", None) if self._is_closing else None
        if self.is_idle:
            return
        if self.is_cut:
            return connections.post(self, None, "lost", ConnectionResetError("this actor has been recovered"))
        self.wire, self._is_unsaved = Wire(self._dial, functools.partial(connections.post, self)), self._is_change
        held, self._held = self._held, []
        if self._is_change and self._has_past_writes and any(command[0] == "write" for command in held):
            repeats.tell("a conversation on a connection")
        self._has_past_writes = False
        for command in ("connect",), *held:
            self.wire.send(*command)
        if self._opening and not self._opening.done():
            self.wire.send("describe")
        self.wire.send("pass_on")
        self._await_room()
        if self._is_closing:
            self.wire.send("close")

    def deliver(self, kind: str, detail: Any) -> None:
        self._loop.call_soon(getattr(self, f"_on_{kind}"), detail, context=self._context)

    def _on_connected(self, details: dict[str, Any]) -> None:
        self._extra = details
        if self._opening and not self._opening.done():
            try:
                self._protocol = self._protocol if self._is_made else self._factory()
            except Exception as error:
                return self._opening.set_exception(error)
            self._opening.set_result(None)
            if not self._is_made:
                self._is_made = True
                self._protocol.connection_made(self)

    def _on_data(self, data: bytes) -> None:
        self._is_unanswered = False
        if not self.wire:
            if not self._held or self._held[-1][0] != "skip":
                self._held.append(("skip", bytearray()))
            self._held[-1][1].extend(data)
        self._unread.append(("data", data))
        self._read()

    def _on_eof(self, _: None) -> None:
        if not self._has_eof:
            self._has_eof = True
            self._end_conversation()
            self._unread.append(("eof", None))
            self._read()

    def _read(self) -> None:
        try:
            while self._unread and self.is_reading():
                kind, data = self._unread.popleft()
                if kind == "lost":
                    self._end(data)
                elif kind == "eof":
                    if not self._protocol.eof_received() or self._tls:
                        self.close()
                elif isinstance(self._protocol, asyncio.BufferedProtocol):
                    self._fill_buffer(memoryview(data))
                else:
                    self._protocol.data_received(bytes(data))
        except Exception as error:
            if not isinstance(error, OSError):
                self._loop.call_exception_handler({"message": "Fatal error on transport", "exception": error})
            self._abort(error)
        if self.wire and self.is_reading():
            self.wire.send("read_on")

    def _fill_buffer(self, data: memoryview) -> None:
        """Just one, since the protocol may pause when that is full."""
        if not (count := io.BytesIO(data[: len(buffer := self._protocol.get_buffer(-1))]).readinto(buffer)):
            raise RuntimeError("get_buffer() returned an empty buffer")
        if data[count:]:
            self._unread.appendleft(("data", data[count:]))
        self._protocol.buffer_updated(count)

    def _on_drained(self, _: None) -> None:
        if self._protocol_paused and self.get_write_buffer_size() <= self._low_water:
            self._protocol_paused = False
            self._protocol.resume_writing()
        else:
            self._await_room()

    def _await_room(self) -> None:
        if self.wire and self._protocol_paused:
            self.wire.send("drain", self._low_water)

    def _on_lost(self, error: Exception | None) -> None:
        self._loop.mailbox.connections.forget(self)
        self._end_conversation()
        # One that has paused its reading learns of a reset only when it reads on, or writes.
        is_put_off = (self._is_paused if error else self._unread) and not self._protocol_paused
        if is_put_off and not self._is_closing and self._opening and self._opening.done():
            self._unsent_bytes = 0
            self._unread.append(("lost", error))
        else:
            self._end(error)

    def _end(self, error: Exception | None) -> None:
        self._is_closing, self._unsent_bytes = True, 0
        self._unread.clear()
        if self._opening and not self._opening.done():
            self._opening.set_exception(error or ConnectionResetError("the connection was closed"))
        if self._is_made:
            self._is_made = False
            self._protocol.connection_lost(error)

    def write(self, data: Any) -> None:
        data = bytes(memoryview(data))
        if self._has_sent_eof:
            raise RuntimeError("Cannot call write() after write_eof()")
        if not data or self._is_closing:
            return
        self._unsent_bytes += len(data)
        if self._unread and (last := self._unread[-1])[0] == "lost":
            return self._abort(last[1]) if last[1] or self._unsent_bytes > self._high_water else None
        self._has_past_writes |= self._is_replaying()
        if not self._is_replaying():
            self._is_unsaved = self._is_change
            if self._is_change and not self._has_written:
                outside.save_news()
        self._is_unanswered = self._has_written = True
        self._send("write", data)
        self._maybe_pause_protocol()

    def _maybe_pause_protocol(self) -> None:
        may_be_full = not self._protocol_paused and self._unsent_bytes > self._high_water
        if may_be_full and self.get_write_buffer_size() > self._high_water:
            self._protocol_paused = True
            self._await_room()
            self._protocol.pause_writing()

    def get_write_buffer_size(self) -> int:
        if self._unsent_bytes:
            measured = self.wire.ask("measure") if self.wire else None
            self._unsent_bytes = int(self._loop._as_before(self._unsent_bytes if measured is None else measured))
        return self._unsent_bytes

    def can_write_eof(self) -> bool:
        return not self._tls

    def write_eof(self) -> None:
        if self._tls:
            raise NotImplementedError
        if not self._is_closing and not self._has_sent_eof:
            self._has_sent_eof = True
            self._send("write_eof")

    def close(self) -> None:
        if not self._is_closing:
            self._is_closing = True
            if not self._is_unanswered:
                self._end_conversation()
            if self.number not in self._loop.mailbox.connections.open:
                self._loop.call_soon(self._end, None)
            self.wire.send("close") if self.wire else self._need_wire()

    def abort(self) -> None:
        self._abort(None)

    def _abort(self, error: Exception | None) -> None:
        if self.wire:
            self.wire.send("abort")
        self._is_closing, self.wire = True, None
        self._loop.mailbox.connections.forget(self)
        self.deliver("lost", error)

    def is_closing(self) -> bool:
        return self._is_closing

    def is_reading(self) -> bool:
        return not self._is_paused and not self._is_closing

    def pause_reading(self) -> None:
        self._is_paused = True

    def resume_reading(self) -> None:
        if self._is_paused:
            self._is_paused = False
            self._loop.call_soon(self._read, context=self._context)

    def get_protocol(self) -> Any:
        return self._protocol

    def set_protocol(self, protocol: Any) -> None:
        self._protocol = protocol

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        details, real = self._extra, self.wire and self.wire.transport
        if name in details:
            return default if details[name] is None else details[name]
        if real and (value := real.get_extra_info(name)) is not None:
            return trsock.TransportSocket(_Socket(value, self)) if name == "socket" else value  # type: ignore[arg-type]
        if name == "socket":
            return _Absent(getpeername=lambda: details["peername"], getsockname=lambda: details["sockname"])
        if name == "ssl_object" and self._tls:
            return _Absent(getpeercert=lambda binary_form=False: details["certificate" if binary_form else "peercert"])
        return self._tls if name == "sslcontext" and self._tls else default
