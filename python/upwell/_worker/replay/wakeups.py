"""The order in which an event loop that a step runs for itself was woken: by timers, threads, refs and input.

Between two wake-ups a loop only works through its queue. So each is recorded with how many callbacks had run since the
last, and a replay holds it back until then. Whatever else reaches the loop, such as a flag that a thread sets, may make
a replay's wake-ups more or fewer, so only a ref's is waited for without end.
"""

from __future__ import annotations

import collections
import contextvars
import functools
import heapq
import sys
import threading
import time
import types
import zlib
from collections.abc import Awaitable, Callable, Generator, Sequence
from typing import TYPE_CHECKING, Any, NamedTuple

from upwell._core.recording import recall, record, site_of
from upwell._native import Recorder
from upwell._worker.patching import sites
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.patching.sites import Author
from upwell._worker.replay import input_streams, races
from upwell._worker.replay.spawning import here
from upwell._worker.replay.timeouts import WakingClock

if TYPE_CHECKING:
    from upwell._native import InputStream

_WOKEN = site_of("woken")
# Beyond twice the time that it first took, a replay waits this long for a wake-up that has been asked for...
_LONG_TIMEOUT_S = 30.0
# ...and this long for one that has not, or with the loop's queue held up. Each wait in vain halves both.
_TIMEOUT_S = 2.0
# A thread's callback may never come, in any run of a loop. So each wait in vain halves all later ones, to this.
_MIN_TIMEOUT_S = 0.1
_TICK_S = 0.02
_MAX_HANDED_OVER = 100_000
"""From one input stream to one loop, so that a stream of callbacks neither fills the input log nor is slowed for
long."""
_ASYNCIOS_TIMERS = "_set_result_unless_cancelled", "_release_waiter", "_on_timeout"
"""The callbacks of its sleeps and its timeouts."""


class _Entry(NamedTuple):
    place: int
    """It takes the place of any that an earlier attempt had from here on."""
    name: int
    owner: int
    """The input stream that had asked for it."""
    callbacks: int | None
    """How many had run since the last one. None if the loop had nothing else to do."""
    after_s: float
    asked_at: int
    """The place that was next as it was asked for."""
    was_cancelled: bool
    max_wait_s: float = 0.0
    """If a thread had handed it over, how long a replay waits for that."""


class _Wakeup:
    timer: Any = None
    is_awaited = False
    """It is of input, for which a library is at work. That takes other callbacks in a replay, so none is counted."""
    is_sure = False
    """It is a ref's, which comes again however long its value takes to recover."""
    was_cancelled = False
    max_wait_s = 0.0
    strays: Sequence[int] = ()
    """What its input stream had handed over before it, and no earlier run had."""
    handles: Sequence[Any] = ()
    """While it is held back: its own, and those that its thread has handed over since, and that have no name."""

    def __init__(self, name: int, owner: int, asked_at: int) -> None:
        self.name, self.owner, self.asked_at = name, owner, asked_at


class _HandedOver(functools.partial[Any]):
    """A callback from another thread."""

    thread: threading.Thread
    wakeup: _Wakeup | None


_input: contextvars.ContextVar[_Wakeup | None] = contextvars.ContextVar("upwell_input", default=None)


class _Order:
    """One loop's. Each of its runs has a record of its own."""

    _trust = 1.0
    """In the callbacks of this process's threads."""

    def __init__(self) -> None:
        self.timers: dict[int, _Wakeup] = {}
        """By the `id` of the handle."""
        self._asked: dict[int, _Wakeup] = {}
        self._held: dict[int, Callable[[], object]] = {}
        self._postponed: list[Any] = []
        """Callbacks that had come after the next wake-up, which has yet to come."""
        asyncio = sys.modules["asyncio"]
        self._plumbing = asyncio.AbstractEventLoop, asyncio.BaseTransport, asyncio.BaseProtocol
        self.begin(None, None)

    def begin(self, loop: Any, input_stream: InputStream | None) -> None:
        self.loop, self._input_stream = loop, input_stream
        self._run_round = loop and type(loop)._run_once
        self._script: collections.deque[_Entry] = collections.deque()
        self.names: dict[int, _Entry] = {}
        """Those in the script."""
        self._tasks: dict[int, Any] = {}
        self._latest: dict[int, int] = {}
        """What each input stream has last asked for or handed over. Only a replay keeps these two, and the next two."""
        self._strays: dict[int, list[int]] = {}
        """What each input stream has handed over since the last that is in the script."""
        self._last_of: dict[threading.Thread, _Wakeup] = {}
        self._has_senders = self._senders_differ = False
        self._reached = 0
        """The furthest place at which the first run had asked for something that a replay now has."""
        self._place = self._misses = 0
        self._work = self._looked_at = None
        """The last callback in the loop's queue that is work, and the last that has been looked at in this round."""
        self._tick: Any = None
        self._load()
        self._start_gap()

    def end(self) -> None:
        if not self.loop:
            return
        for _ in self._script:
            _take_turn()
        if (self._asked or self._has_senders) and not self._script:
            self._note(_Wakeup(0, 0, 0))  # It never comes, so a replay keeps the rest back for the loop's next run.
        for wakeup in self._asked.values():
            wakeup.asked_at = 0
        self._let_go()
        self.begin(None, None)

    def abandon_script(self) -> None:
        self._script.clear()
        self.names.clear()
        self._let_go()

    def put_off_timeouts(self, seconds: float) -> None:
        """Not sleeps, nor what is in the script, since the replay itself waits for those."""
        for timer in self.loop._scheduled:
            is_scripted = (wakeup := self.timers.get(id(timer))) and wakeup.name in self.names
            is_sleep = getattr(timer._callback, "__name__", None) == _ASYNCIOS_TIMERS[0]
            if not (is_scripted or is_sleep or timer is self._tick):
                timer._when += seconds
        heapq.heapify(self.loop._scheduled)

    def _start_gap(self) -> None:
        self._callbacks, self._woken_at, self._clock, self._has_polled = 0, time.monotonic(), WakingClock(), False
        self._others_cpu_s = _others_cpu_s() if self._script else 0.0

    def _load(self) -> None:
        """A process that has come back in an image finds more."""
        while self._input_stream and (past := input_streams.run_as(self._input_stream, recall, _WOKEN)):
            entry = _Entry(*past[0])
            while self._script and self._script[-1].place >= entry.place:
                self.names.pop(self._script.pop().name, None)
            self._script.append(entry)
            self.names[entry.name] = entry

    def ask(self) -> _Wakeup | None:
        if not self.loop or not (wakeup := _next_wakeup(_asker(), "wake-up", self._place)):
            return None
        if self._script:
            self._latest[wakeup.owner] = wakeup.name
        if entry := self.names.get(wakeup.name):
            self._reached = max(self._reached, entry.asked_at)
        self._asked[wakeup.name] = wakeup
        return wakeup

    def forget(self, wakeup: _Wakeup) -> None:
        self._asked.pop(wakeup.name, None)
        self._held.pop(wakeup.name, None)
        self.timers.pop(id(wakeup.timer), None)

    def holds(self, wakeup: _Wakeup, action: Callable[[], object]) -> bool:
        """It has come. Returns whether `action` has been put off."""
        self._load()
        if self._script and wakeup.name in self._asked:
            self._held[wakeup.name] = action
            return True
        if wakeup.name in self._asked:
            self._note(wakeup)
        self.forget(wakeup)
        return False

    def _note(self, wakeup: _Wakeup) -> None:
        if self._input_stream:
            callbacks, after_s = self._callbacks if self._is_busy() else None, time.monotonic() - self._woken_at
            entry = self._place, wakeup.name, wakeup.owner, callbacks, after_s, wakeup.asked_at, wakeup.was_cancelled
            input_streams.run_as(
                self._input_stream, record, _WOKEN, (*entry, wakeup.max_wait_s) if wakeup.max_wait_s else entry
            )
            self._place, self._callbacks, self._woken_at = self._place + 1, 0, time.monotonic()
            _take_turn()

    def _wakeup_of(self, handle: Any) -> _Wakeup | None:
        if type(handle._callback) is _HandedOver:
            return handle._callback.wakeup
        if _settles_future(handle._callback) and handle._args:
            return getattr(handle._args[0], "upwell_wakeup", None)
        return self.timers.get(id(handle))

    def _is_work(self, handle: Any) -> bool:
        """The callbacks of the loop itself and of its connections come at no fixed point."""
        if handle._cancelled or isinstance(getattr(handle._callback, "__self__", None), self._plumbing):
            return False
        return not ((outer := handle._context.get(_input)) and outer.is_awaited) and not self._wakeup_of(handle)

    def _is_busy(self) -> bool:
        """Thousands of wake-ups may come in one round, so it looks only at what has been queued since it last did."""
        if self._work and not self._is_work(self._work):
            self._work = self._looked_at = None
        ready, looked_at = self.loop._ready, self._looked_at
        if count := len(ready):  # Other threads add to it.
            self._looked_at = ready[count - 1]
        for index in reversed(range(count)):
            if (handle := ready[index]) is looked_at:
                break
            if self._is_work(handle):
                self._work = handle
                break
        return bool(self._postponed or self._work)

    def run(self, handle: Any) -> None:
        run = input_streams.run_handle
        self._end_if_taken_over()
        if handle is self._work:
            self._work = None
        if wakeup := self._wakeup_of(handle):
            if not wakeup.timer:
                return self._receive(handle, wakeup)
            return None if self.holds(wakeup, functools.partial(run, handle)) else run(handle)
        if self._held and type(handle._callback) is _HandedOver:
            last = self._last_of.get(handle._callback.thread)
            if last and last.name in self._held and isinstance(last.handles, list):
                return last.handles.append(handle)
        if not self._is_work(handle):
            return run(handle)
        if self._script:
            if rank := getattr(task := getattr(handle._callback, "__self__", None), "upwell_rank", None):
                self._tasks[rank] = task
            if self._postponed or (self._script[0].callbacks == self._callbacks and self._is_coming(self._script[0])):
                return self._postponed.append(handle)
        self._callbacks += 1
        return run(handle)

    def _receive(self, handle: Any, wakeup: _Wakeup) -> None:
        """From another thread. What one of those hands over keeps its order, whatever the script says."""
        if is_callback := type(handle._callback) is _HandedOver:
            self._asked[wakeup.name], self._has_senders = wakeup, True
        if not self.holds(wakeup, functools.partial(_run_handles, wakeup)):
            return input_streams.run_handle(handle)
        wakeup.handles = [handle]
        if is_callback:
            self._last_of[handle._callback.thread] = wakeup
        if (sender := wakeup.owner if is_callback else getattr(handle._args[1], "upwell_rank", None)) is None:
            return None
        if wakeup.name in self.names:
            self._latest[sender], wakeup.strays = wakeup.name, self._strays.pop(sender, ())
        else:
            self._strays.setdefault(sender, []).append(wakeup.name)

    def end_round(self) -> None:
        self._work = self._looked_at = None
        self._end_if_taken_over()

    def _end_if_taken_over(self) -> None:
        """As by `nest_asyncio`, in whose rounds nothing that is held back would ever be let go."""
        if self.loop and type(self.loop)._run_once is not self._run_round:
            races.note()
            self.end()

    def begin_round(self) -> None:
        if not self._script:
            if self._input_stream and (logical_thread := here.logical_thread) and not self._is_busy():
                logical_thread.turns.set_free(logical_thread)
            return
        is_idle = not self._is_busy()
        while self._script and (self._held or self._postponed) and self._advance(is_idle=is_idle and self._has_polled):
            is_idle = False
        if self._tick:
            self._tick.cancel()
        if self._script and (self._held or self._postponed):  # It is idle only once it has also found no input.
            is_waiting = self._postponed or (is_idle and self._has_polled)
            self._tick = self.loop.call_later(_TICK_S if is_waiting else 0, self.loop.get_debug)
        self._has_polled = is_idle

    def _advance(self, *, is_idle: bool) -> bool:
        """Returns whether it did."""
        entry = self._script[0]
        wakeup, is_late = self._asked.get(entry.name), self._is_late(_TIMEOUT_S)
        if wakeup and wakeup.is_sure and entry.name not in self._held and Recorder.is_replaying():
            self._clock = WakingClock()
            return False
        is_coming, is_missing = self._is_coming(entry), entry.max_wait_s and not wakeup
        if wakeup and wakeup.timer and entry.name not in self._held and self._clock.elapsed_s() > entry.after_s:
            self._held[entry.name] = functools.partial(_fire, wakeup.timer)
        if entry.name in self._held:
            if not is_idle and not is_late and (entry.callbacks is None or entry.callbacks > self._callbacks):
                return False
            self._release()
        elif self._postponed and (is_late or not is_coming):
            self._misses += is_late
            self._callbacks += 1
            self._resume()
        elif not is_late and (is_coming or not is_idle):
            return False
        elif extra := next((name for name in self._held if name not in self.names), None):
            self._senders_differ |= bool(self._asked[extra].max_wait_s)
            self._wake(extra)
        elif self._is_left_out(entry):
            while self._script and self._is_left_out(self._script[0]):
                self._release()
        elif self._is_late(_LONG_TIMEOUT_S if wakeup else self._max_wait_for_sender_s(entry)):
            self._misses += 1
            self._release()
        else:
            return False
        if is_late and is_missing:
            _Order._trust /= 2
        return True

    def _max_wait_for_sender_s(self, entry: _Entry) -> float:
        """One that is at work may be importing what the first run had at hand. Otherwise it waits for this loop."""
        is_at_work = entry.max_wait_s and _others_cpu_s() - self._others_cpu_s > self._clock.elapsed_s() / 10
        return entry.max_wait_s if is_at_work else _TIMEOUT_S

    def _is_late(self, max_wait_s: float) -> bool:
        entry = self._script[0]
        if entry.max_wait_s:
            max_wait_s = max(max_wait_s * self._trust, _MIN_TIMEOUT_S)
        return self._clock.elapsed_s() > (max_wait_s + 2 * entry.after_s) * 0.5**self._misses

    def _is_coming(self, entry: _Entry) -> bool:
        return entry.name in self._asked or (bool(entry.max_wait_s) and not self._is_left_out(entry))

    def _is_left_out(self, entry: _Entry) -> bool:
        """Whether its input stream has ended without it, or the replay waits for something that came later."""
        has_ended = entry.owner in self._tasks and self._tasks[entry.owner].done()
        if (
            entry.max_wait_s
            and self._input_stream
            and (self._senders_differ or (self._input_stream.step, entry.owner) in input_streams.ended)
        ):
            queued = (self._wakeup_of(handle) for handle in self.loop._ready.copy())
            has_ended = not any(wakeup and wakeup.name == entry.name for wakeup in queued)
        is_past = self._reached > entry.place or self._latest.get(entry.owner) in self._held
        return entry.name not in self._asked and (has_ended or is_past)

    def _release(self) -> None:
        """The next in the script, or passes over that if it has not come."""
        entry = self._script.popleft()
        self.names.pop(entry.name, None)
        self._place = entry.place + 1
        _take_turn()
        self._start_gap()
        self._resume()
        self._wake(entry.name)
        if not self._script:
            self._let_go()

    def _wake(self, name: int) -> None:
        for stray in self._asked[name].strays if name in self._held else ():
            self._wake(stray)
        if action := self._held.get(name):
            self.forget(self._asked[name])
            action()

    def _resume(self) -> None:
        self.loop._ready.extendleft(reversed(self._postponed))
        self._postponed.clear()
        self._looked_at = None

    def _let_go(self) -> None:
        self._resume()
        if self._tick:
            self._tick.cancel()
        held, self._held = self._held, {}
        # They go ahead of what their threads have handed over since.
        self.loop._ready.extendleft(reversed([handle for name in held for handle in self._asked[name].handles]))
        for name, action in held.items():
            if not self._asked[name].handles:
                self.loop.call_soon(self._come_again, self._asked[name], action)

    def _come_again(self, wakeup: _Wakeup, action: Callable[[], object]) -> None:
        if wakeup.name in self._asked and not self.holds(wakeup, action):
            action()


def _others_cpu_s() -> float:
    return time.process_time() - time.thread_time()


def _asker() -> types.FrameType:
    frame = sys._getframe()
    while frame.f_back and sites.is_by(frame, Author.ENGINE, Author.STANDARD_LIBRARY):
        frame = frame.f_back
    return frame


def _next_wakeup(asker: types.FrameType, kind: str, place: int) -> _Wakeup | None:
    if ((outer := _input.get()) and outer.is_awaited) or not (owner := Recorder.input_stream()):
        return None
    own = Recorder.start_input_stream(sites.at(asker, kind, depth=1), False)
    return own and _Wakeup(own.id ^ zlib.crc32(own.step), owner.id, place)


def _hand_over(loop: Any, callback: Any) -> _HandedOver:
    """It is named by its thread's input stream. A library's own threads, which a replay may lack, give theirs no
    name."""
    handed, asker = _HandedOver(callback), _asker()
    handed.thread, handed.wakeup = threading.current_thread(), None
    frame: types.FrameType | None = asker
    while frame and not sites.is_by(frame, Author.USER):
        frame = frame.f_back
    if frame and (wakeup := _next_wakeup(asker, "callback", 0)):
        counts = vars(loop).setdefault("upwell_counts", collections.Counter())
        counts[wakeup.owner] += 1
        wakeup.max_wait_s = _LONG_TIMEOUT_S if frame is asker else _TIMEOUT_S
        handed.wakeup = wakeup if counts[wakeup.owner] <= _MAX_HANDED_OVER else None
    return handed


def _settles_future(callback: Any) -> bool:
    return type(callback) is types.FunctionType and callback.__name__ == "_set_state"


def _run_handles(wakeup: _Wakeup) -> None:
    handles, wakeup.handles = wakeup.handles, ()
    for handle in handles:
        if not handle._cancelled:
            input_streams.run_handle(handle)


def _take_turn() -> None:
    """If the step is one of an actor's logical threads. A replay takes one for each entry, even if it passes over
    that."""
    if (logical_thread := here.logical_thread) and not logical_thread.is_pinned:
        logical_thread.reach()
        logical_thread.go_on()


def _fire(timer: Any) -> None:
    """It has had as long as it first took, though it may have been set for longer."""
    input_streams.run_handle(timer)
    timer.cancel()


def _order_of(loop: Any) -> _Order | None:
    return getattr(loop, "upwell_order", None)


def put_off_timeouts(seconds: float) -> None:
    """This thread has waited so long for the replay of others. Its requests must not time out for that."""
    get_loop = getattr(sys.modules.get("asyncio"), "_get_running_loop", None)
    if get_loop and (order := _order_of(get_loop())) and order.loop:
        order.put_off_timeouts(seconds)


def abandon_script(loop: Any) -> None:
    """For a replay that has gone another way, and would wait for wake-ups that never come."""
    if (order := _order_of(loop)) and order.loop:
        order.abandon_script()


@types.coroutine
def _in_order(order: _Order, wakeup: _Wakeup, awaitable: Awaitable[Any]) -> Generator[Any, Any, Any]:
    """One that has not had to wait has woken nobody, and is not recorded."""
    steps, has_waited = awaitable.__await__(), False
    resume: Callable[[Any], Any] = steps.send
    value, wakeup.is_awaited = None, True
    _input.set(wakeup)
    try:
        while True:
            try:
                awaited = resume(value)
            except BaseException as error:
                ending = error
                break
            try:
                has_waited, resume, value = True, steps.send, (yield awaited)
            except GeneratorExit:
                steps.close()
                raise
            except BaseException as error:
                has_waited, resume, value = True, steps.throw, error
        if not order.loop or not (wakeup.name in order.names if order.names else has_waited):
            order.forget(wakeup)
        elif not isinstance(ending, Exception):  # It has been cancelled.
            wakeup.was_cancelled = True
            order.holds(wakeup, lambda: None)
        elif order.holds(wakeup, functools.partial(_wake_now, future := order.loop.create_future())):
            yield from future
        if isinstance(ending, StopIteration):
            return ending.value
        raise ending
    finally:
        wakeup.is_awaited = False
        ending = value = None  # type: ignore[assignment]


def _wake_now(future: Any) -> None:
    """Its task goes on ahead of the loop's queue, as it first did."""
    for callback, context in future._callbacks or ():
        future.remove_done_callback(callback)
        future.set_result(None)
        input_streams.run_handle(sys.modules["asyncio"].Handle(callback, (future,), future.get_loop(), context))


async def _read_in_order(order: _Order, wakeup: _Wakeup, read: Callable[[], Awaitable[Any]]) -> Any:
    """One that was cancelled is not begun while that may be again, since what it took from its stream would be lost."""
    if not (entry := order.names.get(wakeup.name)) or not entry.was_cancelled:
        return await _in_order(order, wakeup, read())
    wakeup.is_awaited = wakeup.was_cancelled = True
    _input.set(wakeup)
    try:
        if order.holds(wakeup, functools.partial(_wake_now, future := order.loop.create_future())):
            await future
        return await read()
    finally:
        wakeup.is_awaited = False


def order_ends(owner: type, *names: str, are_reads: bool = False) -> None:
    """Of these coroutines, which wait for input."""

    def ordered(real: Any) -> Any:
        async def method(*args: Any, **keywords: Any) -> Any:
            order = _order_of(sys.modules["asyncio"]._get_running_loop())
            begin = functools.partial(real, *args, **keywords)
            if not order or not (wakeup := order.ask()):
                return await begin()
            return await (_read_in_order(order, wakeup, begin) if are_reads else _in_order(order, wakeup, begin()))

        return method

    for name in filter(functools.partial(hasattr, owner), names):
        sites.replace(owner, name, ordered(getattr(owner, name)))


def install() -> None:
    when_imported("asyncio", _follow_loops)
    when_imported("asyncio", _follow_streams)
    when_imported("httpx", _follow_httpx)
    when_imported("aiohttp", _follow_aiohttp)


def _follow_streams(asyncio: Any) -> None:
    order_ends(asyncio.BaseEventLoop, "create_connection", "subprocess_exec", "subprocess_shell")
    order_ends(asyncio.StreamReader, "read", "readuntil", "readexactly", are_reads=True)
    order_ends(asyncio.StreamWriter, "drain", "wait_closed")
    order_ends(asyncio.subprocess.Process, "wait", "communicate")


def _follow_httpx(httpx: Any) -> None:
    order_ends(httpx.AsyncClient, "send", "aclose", "__aexit__")
    order_ends(httpx.Response, "aread", "aclose")


def _follow_aiohttp(aiohttp: Any) -> None:
    order_ends(aiohttp.ClientSession, "_request", "close")
    order_ends(aiohttp.ClientResponse, "read", "wait_for_close")
    order_ends(aiohttp.StreamReader, "read", "readany", "readuntil", "readchunk", "readexactly", are_reads=True)


def _with_globals(function: Any, **names: Any) -> Any:
    copy = types.FunctionType(function.__code__, function.__globals__ | names)
    copy.__kwdefaults__ = function.__kwdefaults__
    return copy


def _always_posting(futures: Any) -> Any:
    """A `wrap_future` whose outcome reaches the loop by `call_soon_threadsafe` alone, where its place is recorded.

    Python 3.14's goes without that on the loop's own thread, so a future that is done in time would be no wake-up.
    """
    elsewhere = types.SimpleNamespace(_get_running_loop=lambda: None)
    return _with_globals(futures.wrap_future, _chain_future=_with_globals(futures._chain_future, events=elsewhere))


def _follow_loops(asyncio: Any) -> None:
    base, wrap_for_real = asyncio.BaseEventLoop, _always_posting(asyncio.futures)
    real = dict(vars(base))

    def run_forever(self: Any) -> Any:
        is_own = not type(self).__module__.startswith("upwell.") and not self.is_running() and Recorder.is_recording()
        if not is_own or not (input_stream := input_streams.start("loop")):
            return real["run_forever"](self)
        input_streams.follow_handles()
        order = self.upwell_order = _order_of(self) or _Order()
        order.begin(self, input_stream)
        try:
            return real["run_forever"](self)
        finally:
            order.end()

    def _run_once(self: Any) -> None:
        if order := _order_of(self):
            order.begin_round()
        real["_run_once"](self)
        if order:
            order.end_round()

    def call_at(self: Any, when: Any, callback: Any, *args: Any, **keywords: Any) -> Any:
        timer = real["call_at"](self, when, callback, *args, **keywords)
        if timer._source_traceback:
            del timer._source_traceback[-1]
        if order := _order_of(self):
            frame = sys._getframe(1)
            while frame.f_back and frame.f_code.co_name in ("call_later", "method"):
                frame = frame.f_back
            # A library's other timers are for its connections, which a replay may lack.
            is_wait = getattr(callback, "__name__", None) in _ASYNCIOS_TIMERS or sites.is_by(frame, Author.USER)
            if is_wait and (wakeup := order.ask()):
                wakeup.timer, order.timers[id(timer)] = timer, wakeup
        return timer

    def call_soon_threadsafe(self: Any, callback: Any, *args: Any, **keywords: Any) -> Any:
        may_be_ordered = _order_of(self) or (not self.is_running() and Recorder.input_stream())
        is_foreign = asyncio._get_running_loop() is not self or input_streams.running.callbacks
        if may_be_ordered and is_foreign and callable(callback) and not _settles_future(callback):
            callback = _hand_over(self, callback)
        return real["call_soon_threadsafe"](self, callback, *args, **keywords)

    def _timer_handle_cancelled(self: Any, handle: Any) -> None:
        if (order := _order_of(self)) and (wakeup := order.timers.get(id(handle))):
            order.forget(wakeup)
        real["_timer_handle_cancelled"](self, handle)

    def wrap_future(future: Any, *, loop: Any = None) -> Any:
        wrapped = wrap_for_real(future, loop=loop)
        is_here = wrapped is not future and wrapped.get_loop() is asyncio._get_running_loop()
        if is_here and (order := _order_of(wrapped.get_loop())):
            wrapped.upwell_wakeup = wakeup = order.ask()
            if wakeup:
                wakeup.is_sure = getattr(future, "upwell_is_loops", False)
        if is_here and input_streams.has_own_loop() and not getattr(wrapped, "upwell_wakeup", None):
            races.note()  # Its loop runs its own rounds, as uvloop does.
        return wrapped

    for method in run_forever, _run_once, call_at, call_soon_threadsafe, _timer_handle_cancelled:
        sites.replace(base, method.__name__, method)
    asyncio.wrap_future = sites.replace(asyncio.futures, "wrap_future", wrap_future)
