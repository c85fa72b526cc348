"""An async actor's event loop, which is one logical thread, and does the same again whenever it is given the same
mail."""

from __future__ import annotations

import asyncio
import contextvars
import itertools
import sys
import traceback
from collections.abc import Callable, Coroutine, Generator, Iterable
from types import FrameType
from typing import Any

from upwell._core.process import process
from upwell._native import Nondeterminism, Recorder, current_frames
from upwell._worker.concurrency import datagrams
from upwell._worker.concurrency.calls import Call
from upwell._worker.concurrency.logical_threads import LogicalThread
from upwell._worker.concurrency.mail import Mailbox
from upwell._worker.concurrency.transports import Connections, Transport
from upwell._worker.effects.files import handles, maps
from upwell._worker.effects.network import conversations, relay
from upwell._worker.patching.frame_locals import locals_of
from upwell._worker.patching.user_code import users_frames
from upwell._worker.replay import escapes, unwinding
from upwell._worker.replay.spawning import here

_WAITS_FOR_EVENTS = asyncio.Event.wait.__code__, asyncio.Condition.wait.__code__
_DEPTH_OF_GATHER = 3
"""Beneath `create_task` and `ensure_future`."""


class Future(asyncio.Future[Any]):
    """Its number names its mail, and decides its place in a set, as its address would otherwise."""

    number: int
    made_at = 0.0
    posts = 0

    def __hash__(self) -> int:
        return self.number


class Task(asyncio.Task[Any]):
    number: int

    def __hash__(self) -> int:
        return self.number

    def cancel_alone(self) -> None:
        """As `cancel`, but what it awaits goes on, since other tasks may await that too."""
        awaited = self._fut_waiter  # type: ignore[attr-defined]
        for wake, context in (awaited and awaited._callbacks) or ():
            if getattr(wake, "__self__", None) is self:
                awaited.remove_done_callback(wake)
                (cancelled := asyncio.Future[None](loop=self.get_loop())).cancel()
                return cancelled.add_done_callback(wake, context=context)
        self.cancel()


def order_sets() -> None:
    """`as_completed` starts coroutines in the order of a set of them."""

    def set_or_sequence(items: Iterable[Any] = ()) -> Any:
        items = list(items)
        return dict.fromkeys(items) if any(not asyncio.isfuture(each) for each in items) else set(items)

    asyncio.tasks.set = set_or_sequence  # type: ignore[attr-defined]


class Loop(asyncio.SelectorEventLoop):
    _ready: Any
    _scheduled: Any
    _ssock: Any
    _csock: Any
    _default_executor: Any

    def __init__(self, group: str, size: int, logical_thread: LogicalThread) -> None:
        self.group = group
        self.logical_thread = logical_thread
        self.room = asyncio.Semaphore(size)
        self.call: Call | None = None
        """The one that has started the task which is running."""
        self.mailbox = Mailbox(logical_thread, lambda handle: self._ready.append(handle), Connections(self))
        process.snapshot_hooks.append(self.mailbox.connections)
        self.strangers = itertools.count()
        """Numbers the callbacks from threads that take no turns."""
        if logical_thread.turns.is_recorded:
            datagrams.follow(self.mailbox)
        super().__init__(self.mailbox)
        for alarm in (
            self.mailbox,
            self._ssock,
            self._csock,
        ):  # Or else they would be nondeterminism once it had had a child.
            Nondeterminism.mark_as_recorded(alarm.fileno(), False)
        self.set_task_factory(self._make_task)

    def _make_task(self, _loop: object, coroutine: Any, **options: Any) -> Task:
        task = self.begin(coroutine, self.call, **options)
        if self.call and sys._getframe(_DEPTH_OF_GATHER).f_code is asyncio.gather.__code__:
            self.call.gathered[coroutine] = task
        return task

    def _write_to_self(self) -> None:
        if not self.mailbox.ring():
            super()._write_to_self()  # type: ignore[misc]

    def time(self) -> float:
        return self._as_before(self.logical_thread.turns.script.now())

    def call_later(self, delay: float, callback: Any, *args: Any, context: Any = None) -> asyncio.TimerHandle:  # type: ignore[override]
        return self.call_at(self.logical_thread.turns.script.now() + delay, callback, *args, context=context)

    def call_at(self, when: float, callback: Any, *args: Any, context: Any = None) -> asyncio.TimerHandle:  # type: ignore[override]
        """The time itself is recorded, so a delay may come from anywhere."""
        return super().call_at(self._as_before(when), callback, *args, context=context)

    def _as_before(self, time: float) -> float:
        """Any logical thread may ask."""
        logical_thread = here.logical_thread
        return logical_thread.read(float(time)) if logical_thread and not logical_thread.resume else time

    def create_future(self) -> Future:
        future, logical_thread = Future(loop=self), self.logical_thread
        logical_thread.made += 1
        future.number, future.made_at = logical_thread.made, logical_thread.turn_at
        if self.call and logical_thread.turns.script.has_raw_input and sys._getframe(1).f_code in _WAITS_FOR_EVENTS:
            logical_thread.turns.script.precedence.note_wait(self.call.id, future)
        return future

    def begin(self, coroutine: Any, call: Call | None, **options: Any) -> Task:
        task = Task.__new__(Task)
        task.number = self.logical_thread.made = self.logical_thread.made + 1
        Task.__init__(task, Acting(self, coroutine, call), loop=self, **options)
        return task

    def post_call(self, name: bytes, callback: Callable[[], object]) -> None:
        """For any thread. Calls are taken in in order, a few at a time."""
        if self.mailbox.post_call(name, asyncio.Handle(callback, (), self, contextvars.Context())):
            self._write_to_self()

    def call_soon_threadsafe(self, callback: Any, *args: Any, context: Any = None) -> asyncio.Handle:  # type: ignore[override]
        subject = args[0] if args and type(args[0]) is Future else getattr(callback, "__self__", None)
        logical_thread, since, name = here.logical_thread, self.logical_thread.turn_at, ("stranger", 0)
        if type(subject) is Future and subject.get_loop() is self:  # Each loop numbers its own.
            subject.posts += 1
            name, since = (subject.number, subject.posts), subject.made_at  # type: ignore[assignment]
        elif logical_thread is self.logical_thread:
            return self.call_soon(callback, *args, context=context)
        elif logical_thread and not logical_thread.is_pinned:
            logical_thread.reach()
            name = logical_thread.name, logical_thread.point[0]  # type: ignore[assignment]
            logical_thread.go_on()
        else:
            escapes.note("a thread has called its loop out of turn")
            name = "stranger", next(self.strangers)
        handle = asyncio.Handle(callback, args, self, context)
        if self.mailbox.post_callback(name, handle, since):
            self._write_to_self()
        return handle

    def halt_suspect(self) -> None:
        """For another thread, while this loop's is stopped."""
        top = current_frames().get(self.logical_thread.ident)
        for frame, _ in traceback.walk_stack(top) if top else ():
            if frame.f_code is Acting._resume.__code__ and (frames := users_frames(top)):
                return locals_of(frame)["self"].halt_if_suspected(frames[0])  # type: ignore[no-any-return]

    def records(self, host: str, port: int | None = None) -> bool:
        """Whether a connection to it is recorded."""
        if not self.logical_thread.turns.is_recorded or not Recorder.is_recording():
            return False
        return not self._as_before(conversations.may_die_too(host, port))

    async def create_connection(self, protocol_factory: Any, host: Any = None, port: Any = None, **options: Any) -> Any:
        sock = options.get("sock")
        if not isinstance(sock, relay.Unconnected) and (sock or not self.records(str(host), port)):
            return await super().create_connection(protocol_factory, host, port, **options)

        async def dial(wire: Any) -> Any:
            connected = {"sock": await sock.connect()} if sock else {}
            return await relay.loop().create_connection(lambda: wire, host, port, **options | connected)

        return await self._connect(protocol_factory, dial, options.get("ssl"))

    async def create_unix_connection(self, protocol_factory: Any, path: Any = None, **options: Any) -> Any:
        if options.get("sock") or not self.records("localhost"):
            return await super().create_unix_connection(protocol_factory, path, **options)
        return await self._connect(
            protocol_factory,
            lambda wire: relay.loop().create_unix_connection(lambda: wire, path, **options),
            options.get("ssl"),
        )

    async def _connect(self, factory: Any, dial: Any, context: Any) -> tuple[Transport, Any]:
        escapes.note("its loop has a connection", lasts=True)
        transport = Transport(self, factory, dial, context)
        await transport.open()
        return transport, transport.get_protocol()

    def _make_datagram_transport(self, sock: Any, *args: Any, **keywords: Any) -> Any:
        if self.logical_thread.turns.is_recorded:
            datagrams.follows(sock)  # It may be ready before it has been used.
        return super()._make_datagram_transport(sock, *args, **keywords)  # type: ignore[misc]

    async def start_tls(self, transport: Any, protocol: Any, sslcontext: Any, **options: Any) -> Any:
        if not isinstance(transport, Transport):
            return await super().start_tls(transport, protocol, sslcontext, **options)
        await transport.start_tls(protocol, sslcontext, options)
        return transport

    def __reduce__(self) -> tuple[Any, ...]:
        """Events, locks and queues remember their loop. In a checkpoint that stands for the restored actor's own."""
        return _loop_of, (self.group,)


def _loop_of(group: str) -> Loop:
    return process.actor.overlap.loops[group]  # type: ignore[no-any-return, union-attr]


def _warn_of_tasks(call: Call) -> None:
    if process.actor:
        trouble = f"has lost another worker since {call.label} failed, so the tasks that it left are cancelled."
        process.actor.warn("tasks", trouble)


class Acting(Coroutine[Any, Any, Any]):
    """A coroutine that acts for its call whenever it runs, or for the background once that call is over."""

    def __init__(self, loop: Loop, coroutine: Any, call: Call | None) -> None:
        self.coroutine = coroutine
        self._loop = loop
        self._call = call
        self._has_been_cancelled = False

    def send(self, value: None) -> Any:
        return self._resume(self.coroutine.send, value)

    def throw(self, error: Any, *_details: Any) -> Any:
        return self._resume(self.coroutine.throw, error)

    def _resume(self, method: Callable[[Any], Any], argument: Any) -> Any:
        loop, call = self._loop, self._call
        if call and unwinding.halts:
            call.halt = unwinding.halts.get(call.id, call.halt)
        if call and call.halt and self._ends_with(call, call.halt):
            method, argument = self.coroutine.throw, asyncio.CancelledError()
        if call is None or call.is_over:
            self._call = call if call and call.halt else None
            if maps.paths and not loop.logical_thread.resume:
                maps.overlapping.look(loop.logical_thread.point, is_coroutine=True)
            return method(argument)
        logical_thread = loop.logical_thread
        loop.call = call
        logical_thread.leave_background()
        call.enter(logical_thread.turns.task_context)
        try:
            if maps.paths:
                maps.overlapping.look()
            handles.catch_up()
            if unwinding.halts and self.coroutine is call.coroutine:
                halt = logical_thread.halt = unwinding.halts.get(call.id)
                if halt and halt.is_due(logical_thread):
                    return self.coroutine.throw(halt.error(None))
            return method(argument)
        except BaseException:
            call.gathered.pop(self.coroutine, None)
            raise
        finally:
            loop.call = logical_thread.halt = None
            call.leave(logical_thread.turns.task_context, logical_thread.turns.background)
            logical_thread.enter_background()

    def halt_if_suspected(self, frame: FrameType) -> None:
        """It is running, and then raises at the next instruction of this frame."""
        call, logical_thread = self._call, self._loop.logical_thread
        if not call or not (halt := unwinding.halts.get(call.id, call.halt)) or not halt.has_crashed_again():
            return
        call.halt = logical_thread.halt = halt
        if self.coroutine is not call.coroutine:
            logical_thread.halt = unwinding.TaskHalt(logical_thread.turns.task_context, call.id)
            self._has_been_cancelled = True
            _warn_of_tasks(call)
        if not logical_thread.is_pinned:
            logical_thread.trap.set(frame)

    def _ends_with(self, call: Call, halt: unwinding.Halt) -> bool:
        """A task that `gather` has made is the call's alone. The rest are ended too once one may have crashed again."""
        logical_thread = self._loop.logical_thread
        if self._has_been_cancelled or self.coroutine is call.coroutine:
            return False
        if not halt.stops_short and self.coroutine not in call.gathered:
            self._has_been_cancelled = self._is_suspected(call, halt)
            return self._has_been_cancelled
        if not halt.has_raised:
            if not halt.is_due(logical_thread):
                return False
            logical_thread.leave_background()
            call.enter(logical_thread.turns.task_context)
            halt.fix_place(None)
            call.leave(logical_thread.turns.task_context, logical_thread.turns.background)
            logical_thread.enter_background()
        self._has_been_cancelled = True
        return True

    def _is_suspected(self, call: Call, halt: unwinding.Halt) -> bool:
        is_suspected = (halt.has_raised or halt.is_forced) and halt.suspects_tasks()
        if halt.has_raised:  # A replay knows no earlier that the call has failed.
            is_suspected = bool(self._loop.logical_thread.read(float(is_suspected)))
        if is_suspected:
            _warn_of_tasks(call)
        return is_suspected

    def close(self) -> None:
        self.coroutine.close()

    def __await__(self) -> Generator[Any, None, Any]:
        raise TypeError("It is run by its task.")

    def __getattr__(self, name: str) -> Any:
        """Its name and its frame, for asyncio's messages."""
        return getattr(self.coroutine, name)
