"""Makes synchronisation points of a logical thread's requests to the engine.

Whatever it makes, it makes in a turn, so a replay finds the history of the actor's background in the same order. It
then waits beside the other logical threads. The node records a step's choices, and those of the background are among
the turns.
"""

from __future__ import annotations

import _thread
import contextlib
import gc
from collections.abc import Callable
from concurrent.futures import Future, InvalidStateError
from types import MethodDescriptorType
from typing import TYPE_CHECKING, Any

from upwell._core import ref_futures
from upwell._core.errors import is_error, value_of
from upwell._core.recording import unrecorded
from upwell._native import Session, TaskContext
from upwell._worker.concurrency import finalizing
from upwell._worker.replay import escapes
from upwell._worker.replay.spawning import here

if TYPE_CHECKING:
    from upwell._worker.concurrency.logical_threads import LogicalThread

_begin_batch, _end_batch = Session.begin_batch, Session.end_batch
_NEED_NO_TURN = frozenset(
    "inherit_refs close put_code lend_to_child members describe next_notices next_order finish checkpoint exit "  # noqa: SIM905
    "name_program run_ahead flush warn_once offer_source list_warnings notify print".split()
)
"""These enter no history, and what they tell the program is recorded by whoever asks."""


def intercept() -> None:
    gc.callbacks.append(finalizing.note_phase)
    for name, method in list(vars(Session).items()):
        if isinstance(method, MethodDescriptorType) and name not in _NEED_NO_TURN:
            _wrap(Session, name, _IN_TURNS.get(name, _escape))
    _wrap(TaskContext, "yield_item", _show)
    _wrap(ref_futures, "future_of", _relay)


def _wrap(owner: Any, name: str, in_turn: Callable[..., Any]) -> None:
    original = getattr(owner, name)

    def request(*args: Any) -> Any:
        logical_thread = here.logical_thread
        if logical_thread is None or logical_thread.is_pinned:
            return original(*args)
        if here.is_collecting and logical_thread.turns.is_recorded:
            return finalizing.request(logical_thread, name, original, *args)
        try:
            return in_turn(logical_thread, original, *args)
        finally:
            logical_thread.go_on()

    setattr(owner, name, request)


def _escape(logical_thread: LogicalThread, request: Callable[..., Any], *args: Any) -> Any:
    escapes.note(f"its turns do not hold the request {request.__name__}")
    return request(*args)


def _show(logical_thread: LogicalThread, request: Callable[..., Any], *args: Any) -> Any:
    logical_thread.pin()
    return request(*args)


def _make(logical_thread: LogicalThread, make: Callable[..., Any], session: Session, *args: Any) -> Any:
    logical_thread.pin()
    if logical_thread.open_batches or logical_thread.is_alone():
        return make(session, *args)
    if not logical_thread.is_background and any(type(each) is bytes for each in args):
        # Its step has a history of its own, and nobody can change what it sends.
        logical_thread.reach()
        return logical_thread.step_out(lambda: make(session, *args))
    _begin_batch(session)
    try:
        return make(session, *args)
    finally:
        logical_thread.reach()
        logical_thread.step_out(lambda: _end_batch(session))


def _open_batch(logical_thread: LogicalThread, begin: Callable[..., None], session: Session) -> None:
    logical_thread.reach()
    logical_thread.open_batches += 1
    begin(session)


def _close_batch(logical_thread: LogicalThread, end: Callable[..., None], session: Session) -> None:
    logical_thread.reach()
    logical_thread.open_batches -= 1
    logical_thread.step_out(lambda: end(session))


def _read(logical_thread: LogicalThread, ask: Callable[[], Any]) -> Any:
    logical_thread.halt_in_place_of_read()
    try:
        return logical_thread.step_out(ask)
    finally:
        logical_thread.halt_if_due()


def _get_one(logical_thread: LogicalThread, get_one: Callable[..., Any], session: Session, ref: Any) -> Any:
    logical_thread.reach()
    return _read(logical_thread, lambda: get_one(session, ref))


def _get(
    logical_thread: LogicalThread, get: Callable[..., Any], session: Session, refs: list[Any], timeout_s: float | None
) -> Any:
    logical_thread.reach()
    if not logical_thread.is_background:
        return _read(logical_thread, lambda: get(session, refs, timeout_s))

    def ask() -> tuple[Any, Any]:
        """The answer, and either whether it was late or the place of the ref whose error it is."""
        if (payloads := get(session, refs, timeout_s)) is None or not any(map(is_error, payloads)):
            return payloads, payloads is None
        if len(payloads) == len(refs):
            return payloads, [next(place for place, it in enumerate(payloads) if is_error(it))]
        distinct = list(dict.fromkeys(refs))
        for ref in session.wait(distinct, len(distinct), 0)[0]:
            if is_error(payload := session.get_one(ref)):
                return [payload], [refs.index(ref)]
        return payloads, False

    def again(ending: Any) -> tuple[Any, Any]:
        asked = [refs[ending[0]]] if type(ending) is list else refs
        return None if ending is True else get(session, asked, None), ending

    return logical_thread.step_out(ask, again, note=lambda answer: answer[1])[0]


def _wait(
    logical_thread: LogicalThread, wait: Callable[..., Any], session: Session, refs: list[Any], *limits: Any
) -> Any:
    def again(places: set[int] | None) -> Any:
        if places is None:  # It raised.
            return wait(session, refs, *limits)
        ready = [ref for place, ref in enumerate(refs) if place in places]
        return ready, [ref for place, ref in enumerate(refs) if place not in places]

    def note(answer: tuple[list[Any], list[Any]]) -> set[int]:
        ready = set(answer[0])
        return {place for place, ref in enumerate(refs) if ref in ready}

    logical_thread.reach()
    if not logical_thread.is_background:
        return _read(logical_thread, lambda: wait(session, refs, *limits))
    return logical_thread.step_out(lambda: wait(session, refs, *limits), again, note)


def _relay(logical_thread: LogicalThread, _future_of: object, ref: Any) -> Future[Any]:
    """The value is unpickled and the future is settled in a turn of its own, and so are its callbacks called."""
    waiter = logical_thread.child("the future of a ref")
    future: Future[Any] = Future()
    vars(future)["_upwell_hash"] = logical_thread.next_hash()

    def settle(arrived: Future[Any]) -> None:
        waiter.begin_in_background()
        with contextlib.suppress(InvalidStateError):  # Its owner has cancelled it.
            try:
                value = value_of(arrived.result())
            except BaseException as error:
                future.set_exception(error)
            else:
                future.set_result(value)
        waiter.end()

    with unrecorded():
        arrival = ref_futures.payload_future_of(ref)
        arrival.add_done_callback(lambda arrived: _thread.start_new_thread(settle, (arrived,)))
    return future


_IN_TURNS: dict[str, Callable[..., Any]] = {
    **dict.fromkeys(("submit", "put"), _make),
    **dict.fromkeys(("kill", "lookup", "list_names", "group_layout"), _show),
    "get_one": _get_one,
    "get": _get,
    "wait": _wait,
    "begin_batch": _open_batch,
    "end_batch": _close_batch,
}
