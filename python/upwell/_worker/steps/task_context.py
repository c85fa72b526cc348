"""Runs a task or a call that is more than a plain call of a function: one that yields, awaits or is tried again.

It is all written as coroutines, for the sake of async actors. Anywhere else they never suspend.
"""

from __future__ import annotations

import inspect
import pickle
from collections.abc import Callable, Coroutine
from typing import TYPE_CHECKING, Any, TypeVar

from upwell._core import attached_segments, errors
from upwell._core.generators import DynamicObjectRefGenerator
from upwell._core.process import process
from upwell._core.recording import site_of
from upwell._core.serialization import detached, dumps
from upwell._core.submission import unpack
from upwell._native import ChildMaps, Recorder
from upwell._remote.extras import CallOptions
from upwell._worker.effects import nondeterminism
from upwell._worker.effects.files import maps
from upwell._worker.replay import appends
from upwell._worker.steps import failures
from upwell._worker.steps.items import SavedItems, Streamed
from upwell._worker.steps.results import FAILED, results_of
from upwell.exceptions import TaskCancelledError

if TYPE_CHECKING:
    from upwell._native import Failure, Incoming, Outgoing, Run, Session

    Opened = tuple[str, int, Incoming, list[Incoming]]
    """What `Run.open` gives."""
    Outcome = tuple[list[Outgoing | Failure], Outgoing | None]
    """The results, and what stands for them in a digest if they do not themselves."""

T = TypeVar("T")

_WAS_CANCELLED = site_of("cancelled before a retry")


def complete(coroutine: Coroutine[Any, Any, T]) -> T:
    try:
        coroutine.send(None)
    except StopIteration as end:
        return end.value  # type: ignore[no-any-return]
    raise RuntimeError("Only the methods of an async actor can await anything.")


class TaskRun:
    def __init__(self, session: Session, run: Run, opened: Opened, *, is_async: bool = False) -> None:
        self.call_options = CallOptions.decode(run.call_options)
        self.label, self._returns, self._args, self._needed = opened
        self.is_cancelled = False
        """Set for a call of a concurrent actor. However it then ends, its results say that it was cancelled."""
        self.save_actor: Callable[[], tuple[Outgoing | None] | None] | None = None
        """Set for a call of a plain actor."""
        self.begin: Callable[[Any, dict[str, Any]], None] | None = None
        """It is given the arguments, ahead of the first attempt."""
        self.checkpoint: Outgoing | None = None
        """To be sent with the results."""
        self._run, self._id = run, run.id
        self._session = session
        self._task_context = process.engine.TaskContext(session)
        self._is_async = is_async
        self._yielded: list[Any] = []
        self._streamed = Streamed(may_retry=self.call_options.retries != 0)

    async def perform(self, find_function: Callable[[], Callable[..., Any]]) -> Outcome:
        """A retry is the same step going on, so what it submits is new, and a replay repeats every attempt."""
        if appends.has_threads:
            appends.note_step()
        if maps.of_children:
            ChildMaps.pass_input()
        if failed := next(filter(errors.is_error, [self._args, *self._needed]), None):
            return [errors.inherited(self.label, failed)] * self._returns, FAILED
        retries, begin, mender = self.call_options.retries, self.begin, process.mender
        if mender:
            mender.begin(self._run)
        while True:
            heeded = mender.heeded if mender else 0
            try:
                self._yielded = []
                if maps.paths:
                    attached_segments.look()
                positional, keywords = unpack(self._args, self._needed)
                if begin:
                    first, begin = begin, None
                    first(positional, keywords)
                results = await self._take(find_function()(*positional, **keywords))
                return self.cancelled() if self.is_cancelled else (results, nondeterminism.shim_for(self._run, results))
            except SystemExit:
                raise
            except BaseException as error:
                if self.is_cancelled or self._is_interruption(error):
                    return self.cancelled(error)
                if not retries or not self._is_worth_retrying(error):
                    # What a generator has yielded stands, so it could not begin again.
                    if mender and not self.call_options.yields and mender.holds(self._run, self.label, error, heeded):
                        continue
                    return self._fail(failures.payload_of(self._session, self._run, self.label, error)), FAILED
            retries -= 1

    def cancelled(self, interruption: BaseException | None = None) -> Outcome:
        return [errors.cancellation_of(self.label, interruption)] * self._returns, FAILED

    def _is_interruption(self, error: BaseException) -> bool:
        if self._is_async:
            import asyncio

            return isinstance(error, asyncio.CancelledError)
        return isinstance(error, KeyboardInterrupt) and self._task_context.is_cancelled()

    def _is_worth_retrying(self, error: BaseException) -> bool:
        assert self.call_options.retry_on is not None
        cause = errors.root_cause(error)
        is_listed = any(isinstance(each, pickle.loads(self.call_options.retry_on)) for each in (error, cause))
        return is_listed and not isinstance(cause, TaskCancelledError) and not self._was_cancelled()

    def _was_cancelled(self) -> bool:
        """A call that has ended is not cancelled in its replay."""
        return Recorder.decide(_WAS_CANCELLED, self._task_context.is_cancelled())

    async def _take(self, returned: Any) -> list[Outgoing | Failure]:
        if self.call_options.yields == "streaming":
            return await self._stream(self._items(returned))
        if self.call_options.yields == "dynamic":
            items = self._items(returned)
            while item := await items.take():
                self._yielded.append(self._session.put(item))
            return [dumps(DynamicObjectRefGenerator(self._yielded))]
        if self.call_options.yields == "fixed":
            items = self._items(returned)
            while item := await items.take():
                if len(self._yielded) == self._returns:
                    raise ValueError(f"{self.label} yielded more than num_returns={self._returns} values.")
                self._yielded.append(detached(item))
            if len(self._yielded) < self._returns:
                raise ValueError(f"{self.label} yielded {len(self._yielded)} values, but num_returns={self._returns}.")
            return self._yielded
        if self._is_async and inspect.iscoroutine(returned):
            returned = await returned
        return results_of(self.label, self._returns, returned)

    def _fail(self, error: Outgoing) -> list[Outgoing | Failure]:
        """What was yielded before the error stands."""
        if self.call_options.yields == "streaming":
            return [errors.hidden(error)]
        if self.call_options.yields == "dynamic":
            return [dumps(DynamicObjectRefGenerator([*self._yielded, self._session.put(error)]))]
        return self._yielded + [error] * (self._returns - len(self._yielded))

    async def _stream(self, items: _Items) -> list[Outgoing | Failure]:
        streamed, saved, backpressure = self._streamed, SavedItems(), self.call_options.backpressure
        if streamed.rests_on_draws():
            held, has_caught_up = await streamed.catch_up(items.take)
            if not has_caught_up:
                self._task_context.report_read_afresh()
        else:
            held, has_caught_up = [], await streamed.pass_over(items.take, saved)
        if not has_caught_up:  # An end that comes too soon has the node judge the difference.
            self._task_context.yield_item(streamed.count - 1, None, streamed.digest)
        held.reverse()
        while item := held.pop() if held else await items.take():
            # At any item, since this may be a savepoint that has just been restored.
            if news := self._task_context.take_saved_items(self._id):
                saved.expect(news, streamed.count)
            item = saved.exchange(item, streamed.count)
            streamed.note(item, self._task_context.yield_item(streamed.count, item, streamed.digest))
            if self._stops_here(items):
                return [dumps(None)]
            if backpressure and streamed.count >= backpressure:
                await self._await_reader(streamed.count - backpressure)
        self._task_context.yield_item(streamed.count, None, streamed.digest)
        return [dumps(None)]

    def _stops_here(self, items: _Items) -> bool:
        """A replay would not know where a cancelled method stopped, so it stops only if it need never be replayed."""
        if self.save_actor is None or not self._task_context.is_cancelled():
            return False
        save, self.save_actor = self.save_actor, None
        if save() is None:
            return False
        items.close()
        (self.checkpoint,) = save() or (None,)
        return True

    async def _await_reader(self, index: int) -> None:
        receipt = self._task_context.receipt(self._id, index)
        if not self._is_async:
            self._session.get([receipt], None)
            return
        import asyncio

        from upwell._core.ref_futures import payload_future_of

        await asyncio.wrap_future(payload_future_of(receipt))

    def _items(self, generator: Any) -> _Items:
        return _Items(self.label, generator, self._is_async)


class _Items:
    """The pickled values of a generator of either kind. It is no async generator itself, which a loop would adopt."""

    def __init__(self, label: str, generator: Any, is_async: bool) -> None:
        self._label = label
        self._generator = generator
        self._is_async = is_async

    def close(self) -> None:
        self._generator.close()

    async def take(self) -> Any:
        """None at the end."""
        if self._is_async:
            import asyncio

            await asyncio.sleep(0)  # A generator that never awaits would keep other calls out, and its cancellation.
        if inspect.isasyncgen(self._generator):
            value = await anext(self._generator, self)
        else:
            value = next(self._generator, self)
        if value is self:
            return None
        return results_of(self._label, 1, value)[0]
