"""A worker: it carries out its node's orders until the node hangs up."""

from __future__ import annotations

import collections
import functools
import os
import pickle
import sys
import threading
import traceback
from typing import TYPE_CHECKING, Any, NoReturn

from upwell._core import errors, measures, recording
from upwell._core.process import process, thread
from upwell._core.recording import Exemption, unrecorded
from upwell._core.submission import unpack
from upwell._native import (
    Checkpoint,
    Leftovers,
    Nondeterminism,
    ObjectRef,
    PastTurns,
    Restore,
    Run,
    Session,
    SessionLost,
    TaskContext,
    adopt,
    exit_as_c_does,
    run_c_exit_handlers,
)
from upwell._remote.extras import CallOptions
from upwell._remote.interface import ActorExit
from upwell._worker import drill
from upwell._worker.checkpoint import own_files
from upwell._worker.checkpoint.image import restoring
from upwell._worker.checkpoint.image.imaging import Snapshotter
from upwell._worker.checkpoint.pickle import actor_state
from upwell._worker.checkpoint.policy import CheckpointPolicy
from upwell._worker.effects import gpus, nondeterminism, randomness
from upwell._worker.effects.files import buffers, maps
from upwell._worker.replay import consumers, importing, open_transactions, unwinding
from upwell._worker.run import inheritance, interruptions
from upwell._worker.run.actors import ActorInstance
from upwell._worker.run.library import Library
from upwell._worker.run.output import Output
from upwell._worker.run.surroundings import Surroundings
from upwell._worker.run.tasks import Begin, Tasks
from upwell._worker.steps import failures
from upwell._worker.steps.results import FAILED, results_of
from upwell._worker.steps.task_context import TaskRun, complete

if TYPE_CHECKING:
    from collections.abc import Callable

    from upwell._native import Failure, Incoming, Outgoing
    from upwell._worker.drill.probe import Probe
    from upwell._worker.steps.task_context import Opened, Outcome


_set_exemption = Nondeterminism.set_exemption
_EXIT_HANDLERS_S = 30.0


class Worker:
    def __init__(self, socket: str, surroundings: Surroundings) -> None:
        process.is_worker = True
        self._session = Session.worker(socket, surroundings.origin.key)
        self._surroundings = surroundings
        self._library = Library(self._session, surroundings)
        self._output = Output(self._session)
        self._task_context = TaskContext(self._session)
        self._is_new = True
        self._past_turns: list[PastTurns] = []
        self._limited_calls: collections.Counter[int] = collections.Counter()
        """How often each function that has `max_calls` has been run here."""
        self._orders: Session | Probe = self._session
        """Gives the orders, and takes their answers."""
        self._probe: Probe | None = None
        if logbook := os.environ.pop(drill.VARIABLE, None):
            from upwell._worker.drill import probe

            self._orders = self._probe = probe.Probe(self._session, logbook)
        self.snapshots = Snapshotter(self._session)
        if self._probe:
            self._probe.output_snapshots = self.snapshots.output_snapshots
        self.policy = CheckpointPolicy(self.snapshots, self._probe)
        self._tasks = Tasks(self._session, self._library, self._output, self.snapshots)
        interruptions.listen(self._task_context)
        importing.after_imports.append(inheritance.note_imports)

    def serve(self) -> NoReturn:
        """Runs every task on the main thread. Anything that escapes an order ends the whole process."""
        while True:
            try:
                self._obey()
            except BaseException as error:
                if not isinstance(error, KeyboardInterrupt) or process.actor:
                    self.die_of(error)
                self._tasks.abandon()

    def _obey(self) -> NoReturn:
        while True:
            order = self._orders.next_order()
            actor = process.actor
            if type(order) is Run:
                if actor is None:
                    if self._tasks.left_open:
                        self._tasks.left_open.look_for_changes()
                    if self._is_new:
                        self._run_first(order)
                    else:
                        self._run(order)
                    if self._library.holds:
                        self._library.release_unleaked()
                else:
                    if self._surroundings.folders:
                        self._surroundings.check_files()
                    if actor.uses_gpu:
                        gpus.note_call(order, actor.cls.__name__, actor.inputs.cure_for_replays)
                    if actor.overlap is not None:
                        actor.overlap.start(order, actor.method)
                    elif actor.recovered and self._is_unwanted(actor, order):
                        self._task_context.withdraw()
                    else:
                        if actor.background is not None:
                            actor.background.begin_call(order)
                        self._run(order)
            elif type(order) is Restore:
                self._restore(order)
            elif type(order) is PastTurns:
                self._past_turns.append(order)
            elif type(order) is Checkpoint:
                assert actor is not None
                self._checkpoint(actor, order)
            elif order is None:
                assert actor is not None and actor.overlap is not None
                actor.overlap.release_reply(actor.save)
            else:
                self._clean_up()
                is_stale = self._tasks.left_open and self._tasks.left_open.has_stale_path
                exit_as_c_does() if buffers.has_native_files() and not is_stale else os._exit(0)
            if process.actor is not None and process.actor.background is not None:
                process.actor.background.end_order()
            del order  # It may be keeping shared memory on loan.

    def _is_unwanted(self, actor: ActorInstance, run: Run) -> bool:
        """The session withdraws a cancelled call by itself, unless the actor has turns to replay."""
        return self._task_context.is_cancelled(run.id) and not actor.has_begun_before(run.id)

    def _checkpoint(self, actor: ActorInstance, order: Checkpoint) -> None:
        if own_files.may_be_ahead():
            return self._session.checkpoint(None)
        actor.look_for_gpu()
        state = actor.save() if actor.uses_pickles() and self.snapshots.is_time_to_try_pickle() else None
        if state is not None:
            self.snapshots.stand_down()
        elif self.snapshots.between_calls(order):
            return  # This process has been restored, and it was another that had the order.
        elif order.is_tied and actor.uses_pickles():  # Its image would not fit where it is going.
            state = actor.save()
        self._session.checkpoint(state)

    def die_of(self, error: BaseException) -> NoReturn:
        if isinstance(error, ActorExit):
            self._clean_up()
            self._end_actor(ActorExit.REASON)
        if isinstance(error, SystemExit) and process.actor and process.actor.is_ended_by_exit():
            is_abrupt = bool(process.actor.overlap)  # Its other calls are still running.
            if not is_abrupt:
                self._clean_up()
            self._end_actor(f"it ended itself, by sys.exit({error.code!r})", is_abrupt=is_abrupt)
        if not isinstance(error, SessionLost | SystemExit):
            traceback.print_exception(error, file=sys.__stderr__)
            os._exit(1)
        os._exit(0)

    def _end_actor(self, reason: str, *, is_abrupt: bool = False) -> None:
        actor = process.actor
        if actor and ((is_abrupt and buffers.is_any_unfinished(None)) or buffers.has_native_files()):
            if actor.background:
                actor.background.turns.stop_others()  # Its threads would find their files closed.
                with unrecorded():  # One may have stopped with a lock that is needed here.
                    timer = threading.Timer(_EXIT_HANDLERS_S, self._session.exit, [reason])
                    timer.name = "upwell-exit"
                    timer.start()
            if is_abrupt:
                buffers.finish(consumers.find())
            if buffers.has_native_files():
                run_c_exit_handlers()
        self._session.exit(reason)

    def _clean_up(self) -> None:
        if process.actor:
            process.actor.clean_up()
        elif self._tasks.left_open:
            self._tasks.left_open.finish()
        Leftovers.release_set_apart()
        self._output.finish_lines()

    def finish_lines(self) -> None:
        """For a concurrent actor's threads, as is the next."""
        self._output.finish_lines()

    def finish_call(self, outcome: Outcome, checkpoint: Outgoing | None = None) -> None:
        self._output.finish_lines()
        if process.actor:
            process.actor.note_open_files()
        self._orders.finish(outcome[0], checkpoint, outcome[1])

    def _run_first(self, run: Run) -> None:
        self._is_new = False
        self._tasks.begin_first(run)
        try:
            self._run(run)
        finally:
            self._tasks.end_first()

    def _run(self, run: Run) -> None:
        """The one way into a step that runs alone, and out of it."""
        label, returns, args, needed = opened = run.open()
        thread.run, thread.label = run, label
        kind, digest_of, checkpoint, begin = run.kind, None, None, None
        if run.gpus:
            gpus.use(list(run.gpus))
            if kind == "task" and not CallOptions.decode(run.call_options).max_calls:
                self._task_context.retire()
        results: list[Outgoing | Failure]
        find: Callable[[], Any] | None = None
        try:
            failed = None
            if needed or type(args) is not bytes:
                failed = next(filter(errors.is_error, [args, *needed]), None)
            if kind == "constructor":
                self._construct(run, args, needed, failed)
                results = []
            elif failed is not None:
                results, digest_of = [errors.inherited(label, failed)] * returns, FAILED
            else:
                if (actor := process.actor) is None:
                    function, begin = self._tasks.begin(run, label)
                else:
                    function = actor.begin_call(run, label)
                    if process.mender:
                        find = functools.partial(actor.method, label)  # An edit may override it.
                        if actor.midway is not None:
                            args, *needed = actor.midway.arguments
                            opened = label, returns, args, needed
                            find = process.mender.resuming(run, functools.partial(actor.go_on, label), find)
                        actor.marks.arguments = args, *needed
                    elif actor.midway is not None:
                        function, args = actor.go_on, pickle.dumps((label,))
                        opened = label, returns, args, needed
                if "torch" in sys.modules:
                    randomness.begin_step()
                _set_exemption(Exemption.NONE)
                if run.call_options is None and process.mender is None:
                    positional, keywords = unpack(args, needed)
                    if begin:
                        begin(positional, keywords)
                    returned = function(*positional, **keywords)
                    results = results_of(label, returns, returned)
                    del returned
                    digest_of = nondeterminism.shim_for(run, results) if actor else None
                else:
                    task_run = self._prepare(run, opened, function, begin)
                    results, digest_of = complete(task_run.perform(find or (lambda: function)))
                    checkpoint = task_run.checkpoint
        except SystemExit:
            self._output.finish_lines()
            raise
        except BaseException as error:
            results, digest_of = [self._failure_of(run, label, error)] * returns, FAILED
        finally:
            _set_exemption(Exemption.ALL)

        if unwinding.halts:
            unwinding.end()
        if open_transactions.by_connection:
            open_transactions.end_step(run.id)
        maps.end_call()
        if measures.of_steps:
            measures.end_step(run.id)
        if (actor := process.actor) is None:
            function = None  # It would pass for a leak of what it has captured.
            self._tasks.end(run)
        else:
            actor.marks.arguments = ()
            actor.end_call()
            checkpoint = self.policy.with_reply(actor, run, checkpoint)
        if self._surroundings.folders:
            self._surroundings.note_removals()
        if self._output.unfinished:
            self._output.finish_lines()
        thread.run = thread.attachment = thread.classes_named = None
        self._orders.finish(results, checkpoint, digest_of)
        if actor is not None and self.snapshots.output_snapshots.ident:
            self._await_reply(actor)

    def _prepare(self, run: Run, opened: Opened, function: object, begin: Begin | None) -> TaskRun:
        task_run = TaskRun(self._session, run, opened)
        task_run.begin = begin
        if task_run.call_options.saves_every_output:
            self.snapshots.output_snapshots.begin(is_needed=True)
            recording.note_unrecorded(run.id)  # So that its changes to files rest on output snapshots too.
        self._count_call(function, task_run.call_options.max_calls)
        if process.actor:
            task_run.save_actor = process.actor.save_in_call
        return task_run

    def _failure_of(self, run: Run, label: str, error: BaseException) -> Outgoing | Failure:
        if run.kind == "constructor":
            self._output.finish_lines()
            self._session.exit(failures.cause_of_death(self._session, run, error))
        if isinstance(error, KeyboardInterrupt) and self._task_context.is_cancelled():
            return errors.cancellation_of(label, error)
        return failures.payload_of(self._session, run, label, error)

    def _await_reply(self, actor: ActorInstance) -> None:
        """Or else a crash in the next call would be counted against this one."""
        if actor.background:
            actor.background.end_order()
        self.snapshots.output_snapshots.gate.settle()
        if actor.has_output_snapshots_for_call and actor.background is None:
            self.snapshots.output_snapshots.end_call()
            actor.has_turned_to_output_snapshots = actor.has_output_snapshots_for_call = False

    def _count_call(self, function: object, max_calls: int) -> None:
        if max_calls > 0:
            self._limited_calls[id(function)] += 1
            if self._limited_calls[id(function)] >= max_calls:
                self._task_context.retire()

    def _construct(self, run: Run, args: Incoming, needed: list[Incoming], failed: Incoming | None) -> None:
        if failed is not None:
            self._session.exit(f"its constructor could not be run: {errors.exception_of(failed)}")
        gpus.keep_from_history(self._session)
        actor = self._become_actor(run, adopt(run.code_id), run.code())
        _set_exemption(Exemption.NONE)
        if process.mender:
            process.mender.begin(run)
        positional, keywords = unpack(args, needed)
        with self.snapshots.locked_files.constructing(actor):
            actor.construct(*positional, **keywords)
        self._output.owner = actor.settings.description or self._output.owner

    def _restore(self, order: Restore) -> None:
        gpus.use(order.gpus)
        try:
            checkpoint = order.open()
            if errors.is_error(checkpoint):
                raise errors.exception_of(checkpoint)
            if restoring.is_image(checkpoint):
                self._surroundings.origin.close()
                restoring.restore(self._session, self.snapshots.capturer, order, checkpoint, self._past_turns)
            gpus.keep(self._session, actor_state.gpus_of(checkpoint))
            code = actor_state.code_of(checkpoint)
            (payload,) = self._session.get([code], None)
            actor = self._become_actor(order, code, payload, functools.partial(actor_state.heeded_by, checkpoint))
            actor.restore(checkpoint)
            self._output.owner = actor.settings.description or self._output.owner
        except Exception as error:
            self._session.exit(f"its checkpoint could not be restored:\n{errors.user_traceback(error)}")
        if actor.midway is None:
            return self._task_context.report_restored()
        del checkpoint
        run = self.snapshots.capturer.await_resumed(actor.midway.step, actor.midway.cursor)
        if run is None:
            restoring.give_way(self._session)
        self._run(run)

    def _become_actor(
        self, order: Run | Restore, code: ObjectRef[Any], payload: Incoming, heeded: Callable[[], int] = int
    ) -> ActorInstance:
        self._output.driver = order.driver  # A module may print as it is imported.
        loaded = self._library.load(payload, heeded)
        self._output.owner = loaded.target.__name__
        checkpointer = actor_state.Checkpointer(loaded.target, code, loaded.definitions, frozenset())
        process.actor = ActorInstance(order, checkpointer, loaded, self, self._past_turns)
        return process.actor
