"""The real connection behind an async actor's transport. It lives on the relay, and reports all that happens to it."""

from __future__ import annotations

import _thread
import asyncio
import collections
import contextlib
import contextvars
import functools
import re
from collections.abc import Awaitable, Callable
from typing import Any

from upwell._core.recording import unrecorded
from upwell._worker.effects.network import relay
from upwell._worker.effects.network.responses import SHORT_BODY_BYTES

Dial = Callable[[asyncio.Protocol], Awaitable[Any]]

_TIMEOUT_S = 30.0
"""For an answer that an earlier connection was given."""
_HOP_S = 1.0
"""For the relay to answer."""
_END_OF_HEAD = b"\r\n\r\n"
_LENGTH = re.compile(rb"HTTP/1\.\d (?!1|204|304).*?\r\ncontent-length: *(\d+)", re.IGNORECASE | re.DOTALL)
_DETAILS = "peername", "sockname", "peercert", "cipher", "compression"


class Wire(asyncio.Protocol):
    """Its commands are the methods below. They are carried out in order, and at once unless one has to wait."""

    transport: Any = None
    _may_stay_open = False
    _suspended: Any = None
    """What the relay had been watching its socket for."""

    def __init__(self, dial: Dial, report: Callable[[Wire, str, Any], None]) -> None:
        self._report = functools.partial(report, self)
        self._commands: collections.deque[tuple[str, tuple[Any, ...]]] = collections.deque()
        self._task: asyncio.Task[None] | None = None
        self._dial = dial
        self._inbox = bytearray()
        self._is_holding = True
        """What it receives is not reported yet."""
        self._is_read = True
        """The actor has taken what was last reported."""
        self._awaits_response = self._awaits_room = self._has_eof = self._is_over = False
        self._loss: tuple[Exception | None] | None = None
        self._change: asyncio.Future[None] | None = None

    def send(self, command: str, *args: Any) -> None:
        """For the actor's loop."""
        with unrecorded():
            relay.loop().call_soon_threadsafe(self._take, command, args, context=contextvars.Context())

    def ask(self, command: str) -> Any:
        """For the actor's loop, which waits for the answer."""
        answers, gate = [None], _thread.allocate_lock()

        def answer(value: Any = None) -> None:
            answers.append(value)
            gate.release()

        gate.acquire()
        self.send(command, answer)
        gate.acquire(timeout=_HOP_S)
        return answers[-1]

    def _take(self, command: str, args: tuple[Any, ...]) -> None:
        if command in ("abort", "hang_up", "read_on", "measure", "suspend", "resume"):  # These wait for no other.
            getattr(self, command)(*args)
        elif not self._is_over:
            self._commands.append((command, args))
            self._serve()

    def _serve(self) -> None:
        try:
            while self._commands and not self._task and not self._is_over:
                command, args = self._commands.popleft()
                if waiting := getattr(self, command)(*args):
                    self._task = asyncio.Task(waiting)
                    self._task.add_done_callback(self._serve_on)
        except Exception as error:
            self.abort(error)

    def _serve_on(self, task: asyncio.Task[None]) -> None:
        self._task = None
        if not task.cancelled() and (error := task.exception()):
            self.abort(error)
        self._serve()

    async def connect(self) -> None:
        await self._dial(self)

    async def start_tls(self, context: Any, options: dict[str, Any]) -> None:
        self._is_holding, self._may_stay_open = True, False
        self.transport.resume_reading()
        self.transport = await relay.loop().start_tls(self.transport, self, context, **options)

    def describe(self) -> None:
        details = {name: self.transport.get_extra_info(name) for name in _DETAILS}
        if tls := self.transport.get_extra_info("ssl_object"):
            details["certificate"] = tls.getpeercert(True)
        self._report("connected", details)

    def write(self, data: bytes) -> None:
        if not self.transport.is_closing():
            self.transport.write(data)

    def write_eof(self) -> None:
        self.transport.write_eof()

    def measure(self, answer: Callable[[int | None], None]) -> None:
        """How much has been written that the kernel has not taken. None if it never will."""
        queued_bytes = sum(len(args[0]) for command, args in self._commands if command == "write")
        answer(None if self._is_over else queued_bytes + self._buffered_bytes())

    def _buffered_bytes(self) -> int:
        return self.transport.get_write_buffer_size() if self.transport and not self._loss else 0

    def drain(self, low_bytes: int) -> None:
        if self._buffered_bytes() > low_bytes:
            self._awaits_room = True
            self.transport.set_write_buffer_limits(low_bytes, low_bytes)
        else:
            self._report("drained", None)

    def await_response(self) -> None:
        """A short one is reported whole, so that no replay meets half of it."""
        self._awaits_response = True

    async def skip(self, answer: bytes) -> None:
        """An earlier connection has reported it. The heads of two HTTP responses may differ, as in their dates."""
        if answer.startswith(b"HTTP/1.") and _END_OF_HEAD in answer:
            while _END_OF_HEAD not in self._inbox:
                await self._receive()
            del self._inbox[: self._inbox.index(_END_OF_HEAD) + len(_END_OF_HEAD)]
            answer = answer.partition(_END_OF_HEAD)[2]
        rest, self._awaits_response = memoryview(answer), False
        while rest:
            while not self._inbox:
                await self._receive()
            count = min(len(rest), len(self._inbox))
            if rest[:count] != self._inbox[:count]:
                raise self._refusal()
            rest = rest[count:]
            del self._inbox[:count]

    async def _receive(self) -> None:
        with contextlib.suppress(asyncio.TimeoutError):
            if not self._has_eof and not self._loss:
                return await asyncio.wait_for(self._wait(), _TIMEOUT_S)
        raise self._refusal()

    @staticmethod
    def _refusal() -> Exception:
        return ConnectionResetError("this actor has been recovered, and its new connection was given other answers")

    def pass_on(self) -> None:
        self._is_holding = False
        self._pass_on()

    def close(self) -> None:
        self.transport.close()

    def abort(self, error: BaseException | None = None) -> None:
        if self.transport:
            self.transport.abort()
        if self._task:
            self._task.cancel()
        if not self._is_over:
            self._is_over = True
            self._report("lost", error)

    def hang_up(self, then: Callable[[], None]) -> None:
        self.abort()
        relay.loop().call_soon(then)

    def suspend(self, answer: Callable[[int | None], None]) -> None:
        """For an image, which leaves its socket out. The answer is that one's descriptor."""
        sock = self.transport and not self._loss and self.transport.get_extra_info("socket")
        if not sock or sock.fileno() < 0:
            return answer(None)
        with contextlib.suppress(KeyError):
            self._suspended = relay.loop()._selector.unregister(sock.fileno())
        return answer(sock.fileno())

    def resume(self) -> None:
        if (key := self._suspended) and not self._loss:
            with contextlib.suppress(KeyError, OSError):
                relay.loop()._selector.register(key.fd, key.events, key.data)
        self._suspended = None

    def read_on(self) -> None:
        self._is_read = True
        if self.transport and not self._is_holding and not self._loss:
            self.transport.resume_reading()
            self._pass_on()

    def _wait(self) -> asyncio.Future[None]:
        self._change = asyncio.Future()
        return self._change

    def _wake(self) -> None:
        if self._change and not self._change.done():
            self._change.set_result(None)

    def _pass_on(self) -> None:
        if self._is_holding or self._is_over:
            return self._wake()
        if self._inbox and (self._has_eof or self._loss or (self._is_read and not self._is_half_a_response())):
            self._report("data", bytes(self._inbox))
            self._inbox.clear()
            self._is_read = self._awaits_response = False
        elif self._inbox and not self._is_read:
            self.transport.pause_reading()
        if self._has_eof:
            self._has_eof = False
            self._report("eof", None)
        if self._loss:
            self._is_over = True
            self._report("lost", *self._loss)

    def _is_half_a_response(self) -> bool:
        if not self._awaits_response or not self._inbox.startswith(b"HTTP/1."):
            return False
        if (end := self._inbox.find(_END_OF_HEAD)) < 0:
            return len(self._inbox) < SHORT_BODY_BYTES
        length = _LENGTH.match(self._inbox, 0, end)
        return bool(length and len(self._inbox) - end - len(_END_OF_HEAD) < int(length[1]) <= SHORT_BODY_BYTES)

    def connection_made(self, transport: Any) -> None:
        self.transport, self._may_stay_open = transport, transport.can_write_eof()

    def data_received(self, data: bytes) -> None:
        self._inbox += data
        self._pass_on()

    def eof_received(self) -> bool:
        self._has_eof = True
        self._pass_on()
        return self._may_stay_open

    def connection_lost(self, error: Exception | None) -> None:
        self._loss = (error,)
        self.resume_writing()
        self._pass_on()

    def resume_writing(self) -> None:
        if self._awaits_room:
            self._awaits_room = False
            self._report("drained", None)
