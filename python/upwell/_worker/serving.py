"""A worker: it carries out its node's orders until the node hangs up."""

from __future__ import annotations

import contextvars
import os
import sys
import threading
import traceback
from typing import TYPE_CHECKING, Any, NoReturn

from upwell import _errors
from upwell._interface import ActorExit
from upwell._native import ObjectRef, Restore, Run, Session, SessionLost, adopt, pickle_simple
from upwell._process import process, thread
from upwell._serialization import dumps, forwarded, unpicklable
from upwell._submission import unpack
from upwell._worker import checkpoints, gpus
from upwell._worker.actors import HostedActor
from upwell._worker.library import Library, Loaded
from upwell._worker.output import Output
from upwell._worker.surroundings import Surroundings

if TYPE_CHECKING:
    from collections.abc import Iterator

    from upwell._native import Failure, Incoming, Outgoing

_SPARE_THREAD_IDLE_S = 10.0
# What a failed call's digest is taken from. Its message and traceback may rightly differ on a replay.
_FAILED = dumps("failed")


class Worker:
    def __init__(self, socket: str, surroundings: Surroundings) -> None:
        process.is_worker = True
        self._session = Session.worker(socket, self._add_thread, self._run_children)
        self._library = Library(self._session, surroundings)
        self._output = Output(self._session)

    def serve(self, idle_limit_s: float | None) -> None:
        """Returns only if no order comes for that long. Anything that escapes an order ends the whole process."""
        try:
            while (order := self._session.next_order(idle_limit_s)) is not None:
                if type(order) is Run:
                    self._run(order)
                elif type(order) is Restore:
                    self._restore(order)
                else:
                    assert process.actor is not None
                    self._session.checkpoint(process.actor.save())
                del order  # It may be keeping shared memory on loan.
        except BaseException as error:
            _die(error)

    def _run_children(self, children: Iterator[Run]) -> None:
        """Called inside a `get`, by a thread that is in the middle of their parent, or that their parent started."""
        parents = dict(vars(thread))
        vars(thread).clear()
        try:
            # A context of their own keeps what each sets, such as a precision or an error state, from the other.
            context = contextvars.Context()
            for run in children:
                context.run(self._run, run)
        except BaseException as error:
            _die(error)
        vars(thread).update(parents)

    def _add_thread(self) -> None:
        threading.Thread(target=self.serve, args=(_SPARE_THREAD_IDLE_S,), name="upwell-task", daemon=True).start()

    def _run(self, run: Run) -> None:
        label, returns, args, needed = run.open()
        thread.run, thread.label = run, label
        kind, digest_of, checkpoint = run.kind, None, None
        if run.gpus:
            gpus.use(run.gpus)
        results: list[Outgoing | Failure]
        try:
            failed = None
            if needed or type(args) is not bytes:
                failed = next(filter(_errors.is_error, [args, *needed]), None)
            if kind == "constructor":
                self._construct(run, args, needed, failed)
                results = []
            elif failed is not None:
                results, digest_of = [forwarded(failed)] * returns, _FAILED
            else:
                if kind == "task":
                    loaded = self._library.for_run(run)
                    function = thread.function = loaded.target
                    thread.attachment = loaded.attachment
                    self._output.driver = run.driver
                else:
                    assert process.actor is not None
                    function = process.actor.method(label)
                positional, keywords = unpack(args, needed)
                results = _results(label, returns, function(*positional, **keywords))
        except ActorExit:
            self._output.finish_lines()
            self._session.exit("it ended itself, by exit_actor() or __ray_terminate__")
        except SystemExit:
            self._output.finish_lines()
            raise
        except BaseException as error:
            if kind == "constructor":
                self._output.finish_lines()
                self._session.exit(f"its constructor raised an error:\n{_errors.user_traceback(error)}")
            results, digest_of = [_errors.payload_of(label, error)] * returns, _FAILED

        actor = process.actor
        if actor and (kind == "constructor" or actor.settings.checkpoint_every_call) and not run.finished:
            checkpoint = actor.save()
        if self._output.unfinished:
            self._output.finish_lines()
        thread.run = thread.attachment = thread.classes_named = None
        self._session.finish(results, checkpoint, digest_of)

    def _construct(self, run: Run, args: Incoming, needed: list[Incoming], failed: Incoming | None) -> None:
        if failed is not None:
            self._session.exit(f"its constructor could not be run: {_errors.exception_of(failed)}")
        loaded = self._library.for_run(run)
        actor = self._become_actor(run, adopt(run.code_id), loaded)
        positional, keywords = unpack(args, needed)
        actor.construct(*positional, **keywords)

    def _restore(self, order: Restore) -> None:
        gpus.use(order.gpus)
        try:
            checkpoint = order.open()
            if _errors.is_error(checkpoint):
                raise _errors.exception_of(checkpoint)
            code = checkpoints.code_of(checkpoint)
            (payload,) = self._session.get([code], None)
            self._become_actor(order, code, self._library.load(payload)).restore(checkpoint)
        except Exception as error:
            self._session.exit(f"its checkpoint could not be restored:\n{_errors.user_traceback(error)}")

    def _become_actor(self, order: Run | Restore, code: ObjectRef[Any], loaded: Loaded) -> HostedActor:
        self._output.driver, self._output.owner = order.driver, loaded.target.__name__
        process.actor = HostedActor(order, code, loaded)
        return process.actor


def _die(error: BaseException) -> NoReturn:
    if isinstance(error, (SessionLost, SystemExit)):
        os._exit(0)
    traceback.print_exception(error, file=sys.__stderr__)
    os._exit(1)


def _results(label: str, returns: int, returned: Any) -> list[Outgoing | Failure]:
    if returns == 1 and (simple := pickle_simple(returned)):
        return [simple]
    if returns == 0:
        return []
    values = [returned] if returns == 1 else list(returned)
    if len(values) != returns:
        raise ValueError(f"{label} returned {len(values)} values, but num_returns={returns}.")
    thread.returning = True
    try:
        return list(map(dumps, values))
    except Exception as error:
        raise unpicklable(f"the result of {label}", error) from error
    finally:
        thread.returning = False
