"""The actor that a worker has become."""

from __future__ import annotations

import atexit
import contextlib
import gc
import inspect
import signal
import threading
import traceback
import types
from collections.abc import Callable, Iterable
from typing import TYPE_CHECKING, Any

from upwell._core import attached_segments, ref_futures
from upwell._core.process import process, thread
from upwell._core.ray_libraries import has_own_recovery
from upwell._core.recording import exempted, unrecorded
from upwell._core.serialization import forwarded
from upwell._native import ChildMaps, CoveredChanges, Nondeterminism, Races, Recorder, Restore, Run, TaskContext
from upwell._remote.extras import EVERY_CALL, is_async
from upwell._remote.interface import ActorExit, ActorSettings, decode, description_of, method_of
from upwell._worker.checkpoint.image.marks import Marks, Midway
from upwell._worker.checkpoint.pickle import actor_state
from upwell._worker.effects import gpus, randomness, tracebacks
from upwell._worker.effects.call_inputs import CallInputs
from upwell._worker.effects.files import buffers, handles, maps
from upwell._worker.effects.processes import leftovers
from upwell._worker.replay import appends, consumers, escapes, finalizers, made, queues, unwinding, volumes
from upwell._worker.replay.spawning import adopt_threads, refuse_strangers
from upwell._worker.run import identities, tallying
from upwell._worker.run.exits import has_users_handler
from upwell._worker.run.restarts import RestartReport
from upwell._worker.steps.task_context import complete

if TYPE_CHECKING:
    from upwell._core.structural_diff import Leaf
    from upwell._native import Incoming, Outgoing, PastTurns
    from upwell._worker.checkpoint.pickle.actor_state import Checkpointer
    from upwell._worker.checkpoint.pickle.replies import Watch
    from upwell._worker.concurrency.calls import Overlap, Stage
    from upwell._worker.run.background import Background
    from upwell._worker.run.library import Loaded

_HOOKS = "shutdown hooks"
"""What the engine calls once an actor's last handle has gone."""
_HINTS = "__upwell_save__", "__upwell_stateless__"
"""A class that has one of these has been written to be pickled."""
_IMAGE_BYTES = 8 << 20
"""About the least that one takes."""
_COSTLY_BYTES = 64 << 20


class ActorInstance:
    settings: ActorSettings
    _instance: Any = None
    _why_no_pickle: Exception | None = None
    _why_no_image: str | None = None
    """For one that has turned to pickles, on opening a GPU that it had not reserved."""
    _pickled_replies = 0
    marked_run: Run | None = None
    """The last call that has asked for savepoints."""
    has_unsaved_nondeterminism = False
    """Its calls overlap, so the checkpoint goes with the next reply that is alone."""
    has_output_snapshots_for_call = False
    """It has asked for pickles, and has turned to output snapshots only until one goes with the running call's
    reply."""
    is_replying = has_begun_hooks = has_turned_to_output_snapshots = _has_named_cost = _expects_shutdown_hook = False

    def __init__(
        self, order: Run | Restore, checkpointer: Checkpointer, loaded: Loaded, stage: Stage, past: list[PastTurns]
    ) -> None:
        assert order.actor_id is not None
        # Every call reads these seven, and Python finds an instance's attribute much sooner than its class's default.
        self.overlap: Overlap | None = None
        """Runs its calls, if they may overlap."""
        self.background: Background | None = None
        """Has its logical threads take turns, once it has more than one."""
        self.watch: Watch | None = None
        """Says whether a call needs a checkpoint with its reply."""
        self.is_exiting = False
        self.has_finalizers = False
        """One has made a call while the collector ran."""
        self._held_calls = finalizers.HeldCalls()
        self.uses_gpu = gpus.is_in_use()
        self._has_paused_collector = False
        self._restart: RestartReport | None = None
        self.midway: Midway | None = None
        """The rest of the call in which its savepoint was taken, until that is run."""
        self.id = order.actor_id
        self.cls = loaded.target
        self.asks_who_it_is = identities.asks_for_any(self.cls)
        self.resources = order.resources
        self.recovered = isinstance(order, Restore) or order.replaying or order.finished
        volumes.may_have_more = self.recovered
        self.driver = order.driver
        self.checkpointer = checkpointer
        self._loaded = loaded
        self._stage = stage
        self._past = past
        queues.uninstall()
        self.inputs = CallInputs(self.cls.__name__, self.save_for_reply)
        self.marks = Marks(self._pickle)
        self._cleaning = threading.Lock()

    def construct(self, settings: ActorSettings, /, *args: Any, **kwargs: Any) -> None:
        self.settle_in(settings)
        may_pickle = self.uses_pickles() or self.saves_every_call
        exempted(self.checkpointer.begin)(uses_pickles=may_pickle and not settings.keeps_no_history)
        if settings.deterministic:
            # Its replies are shown before anything of its own is saved, so it draws on its program's entropy.
            randomness.seed(self._loaded.attachment.program.job.encode() + self.id)
        else:
            randomness.seed_actor()
            tracebacks.begin_actor(was_constructed=bool(thread.run and thread.run.finished))
        cls = self.cls
        if self.overlap is None:
            self._instance = cls(*args, **kwargs)
        elif is_async(cls.__init__):
            self._instance = cls.__new__(cls)
            self.overlap.run_alone(thread.run, lambda: self._instance.__init__(*args, **kwargs))
        else:
            self._instance = self.overlap.run_alone(thread.run, lambda: cls(*args, **kwargs))
        self.settings = settings._replace(description=self.describe())
        if self.recovered and settings.keeps_no_history and has_own_recovery(cls):
            # RLlib gives a runner its weights back only once a call has failed, and none may have been in flight.
            self._restart = None if decode(settings.interface).options.get("max_task_retries") else RestartReport(cls)

    @exempted
    def settle_in(self, settings: ActorSettings) -> None:
        self.settings = settings
        self.saves_every_call = settings.checkpoint in EVERY_CALL
        self.is_unseen = not (Nondeterminism.has_interception() or self.saves_every_call)
        """Without interception, any call may have read a clock in native code, or been sent something."""
        has_output_snapshots = self.may_have_output_snapshots() and not self._stage.snapshots.obstacle()
        if self.recovered and not (has_output_snapshots or settings.keeps_no_history or settings.deterministic):
            CoveredChanges.note_recovery_without_output_snapshots(self.driver)
        if not settings.keeps_no_history:
            adopt_threads(self.cls, None if settings.deterministic else lambda: self.get_background().turns)
        if concurrency := settings.concurrency:
            from upwell._worker.concurrency import loops, threads  # No other worker needs asyncio.

            kind = loops.Loops if concurrency.is_async else threads.Threads
            self.overlap = kind(self._loaded.attachment.session, self._stage, concurrency, self.get_background().turns)

    def has_begun_before(self, step: bytes) -> bool:
        """Then its threads may have acted on that call, so it is replayed even if it has been cancelled."""
        if self.background:
            return step in self.background.turns.script.parts
        return any(step in piece for order in self._past for piece in order.pieces)

    @exempted
    def get_background(self) -> Background:
        if self.background is None:
            from upwell._worker.run.background import Background

            session, is_recorded = self._loaded.attachment.session, not self.settings.keeps_no_history
            self.background = Background(session, self.driver, self.cls.__name__, self._past, is_recorded=is_recorded)
            self._past.clear()
            has_only_loops = bool(self.settings.concurrency and self.settings.concurrency.is_async)
            Races.set_has_any(Races.has_any() or not has_only_loops)
            self._stage.snapshots.output_snapshots.await_escapes()
            if self.saves_every_call:
                escapes.note("it has asked to be saved with every call", lasts=True)
            if not process.is_script and identities.sees_past_turns(self.cls):
                escapes.note("it names weakref, active_count or __wrapped__", lasts=True)
        return self.background

    def begin_exit(self) -> None:
        """From now on the actor ends, even if its method catches the exception."""
        self.is_exiting = True
        if self.overlap:
            self.overlap.leave(thread.run.id if thread.run else None)

    def is_ended_by_exit(self) -> bool:
        """Whether a `SystemExit` is the actor's own wish. From a signal's handler it may be the machine going down."""
        warnings = signal.SIGTERM, signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2
        if any(map(has_users_handler, warnings)):
            return False
        return hasattr(self, "settings") and not self.settings.restarts_after_exit

    def note_open_files(self) -> None:
        """Ahead of a reply. Without hooks, it would otherwise be killed when its last handle goes."""
        if not self._expects_shutdown_hook and buffers.is_any_unfinished(self._instance):
            TaskContext(self._loaded.attachment.session).expect_shutdown_hook()
            self._expects_shutdown_hook = True

    def clean_up(self) -> None:
        """For an actor that ends in good order. One whose last handle has gone has run its hooks as a call."""
        self._cleaning.acquire()  # For good: any other thread that comes here waits for the process to end.
        if self.background and not self.overlap:
            self.background.end_order()  # The hook may wait for its threads.
        if not self.has_begun_hooks:
            self.overlap.run_alone(None, self._run_hooks) if self.overlap else self._run_hooks()
        atexit._run_exitfuncs()
        if self._expects_shutdown_hook or buffers.is_any_unfinished(self._instance):
            commands = consumers.find()
            self._finalise_attributes(buffers.open_files())
            buffers.finish(commands)
        CoveredChanges.await_appends()

    def _finalise_attributes(self, files: list[Any]) -> None:
        """An archive among them then writes its last bytes. Threads may still need all the rest."""
        attributes = getattr(self._instance, "__dict__", {})
        for name in list(reversed(attributes)):
            is_file = any(attributes.get(name) is it for it in files)
            is_closable = any(hasattr(type(attributes.get(name)), it) for it in ("__del__", "close"))
            if not self.background or (is_closable and not is_file):
                attributes.pop(name, None)
        gc.collect()

    def _run_hooks(self) -> Any:
        """Returns a coroutine if the actor is async."""

        async def run_hooks() -> None:
            try:
                returned = getattr(self._instance, "__ray_shutdown__", lambda: None)()
                if is_on_loop and inspect.iscoroutine(returned):
                    await returned
            except Exception:
                traceback.print_exc()
            with contextlib.suppress(Exception):  # Frames and cycles may still refer to the instance.
                self._instance.__del__()
            buffers.flush_all()

        self.has_begun_hooks = True
        is_on_loop = self.overlap and self.settings.concurrency and self.settings.concurrency.is_async
        return run_hooks() if is_on_loop else complete(run_hooks())

    def begin_call(self, run: Run, name: str) -> Callable[..., Any]:
        """For one that runs alone. Returns its method."""
        method = self.method(name)
        if maps.of_children:
            ChildMaps.pass_input()
        if maps.paths:
            attached_segments.look()
            maps.begin_call()
        if self.recovered:
            self._begin_recovered_call(run)
        if appends.has_threads:
            appends.note_step()
        return method

    def end_call(self) -> None:
        """For a step that has run alone."""
        if self.background is not None:
            self.background.end_call()
        if self.is_exiting:
            raise ActorExit
        self.note_open_files()

    def method(self, name: str) -> Callable[..., Any]:
        if self._has_paused_collector:
            self._resume_collector()
        if name == _HOOKS:
            return self._run_hooks
        if self._restart and self._restart.is_due and name != "__ray_terminate__":
            return self._restart.guard(method_of(self._instance, self.cls, name))
        return method_of(self._instance, self.cls, name)  # type: ignore[no-any-return]

    def is_being_rebuilt(self) -> bool:
        """By its constructor or from a pickle, after a failure."""
        return self.recovered and self._instance is None

    def _resume_collector(self) -> None:
        self._has_paused_collector = False
        gc.enable()

    def keeps_no_history(self) -> bool:
        return hasattr(self, "settings") and self.settings.keeps_no_history

    def describe(self) -> str | None:
        return description_of(self._instance)

    def note_functions(self, arguments: Iterable[Any]) -> None:
        self.checkpointer.note_functions(arguments)

    def leaves(self) -> dict[str, Leaf]:
        """Of the plain data in the instance and in its class."""
        from upwell._core.structural_diff import leaves  # Only a drill needs it.

        shared = types.SimpleNamespace(**{name: it for name, it in vars(self.cls).items() if not name.startswith("__")})
        return leaves("self", self._instance, set()) | leaves(self.cls.__name__, shared, set())

    def uses_pickles(self) -> bool:
        """An image is whole by construction. A pickle may not be, so it is only for those who ask, and for a GPU."""
        if self._stage.snapshots.obstacle():
            return True
        return self._asks_for_pickles() or (bool(self._why_no_image) and self.settings.checkpoint != "snapshot")

    def may_have_output_snapshots(self) -> bool:
        """One that has been written to be pickled expects its hooks to bring it back."""
        if not hasattr(self, "settings") or self.settings.keeps_no_history or self.settings.deterministic:
            return False
        return not ((self._asks_for_pickles() and not self.has_turned_to_output_snapshots) or self.uses_gpu)

    def turn_to_output_snapshots(self) -> None:
        """No replay would give its reply, and no pickle could be made.

        Output snapshots would slow every call of one with threads, so that turns to them only for a draw, which is sure
        to differ.
        """
        if self.background is None or Nondeterminism.has_drawn():
            self.allow_output_snapshots()
        self._stage.snapshots.output_snapshots.begin(is_needed=True)

    def allow_output_snapshots(self) -> None:
        """Though it may have asked for pickles. A class that saves itself may have a secret."""
        self.has_turned_to_output_snapshots, self.has_output_snapshots_for_call = (
            not hasattr(self.cls, "__upwell_save__"),
            False,
        )

    def allow_output_snapshots_for_call(self) -> None:
        """The running call is about to show a draw, which no pickle could hold until its reply."""
        if hasattr(self, "settings") and self._asks_for_pickles() and not self.has_turned_to_output_snapshots:
            self.allow_output_snapshots()
            self._stage.snapshots.output_snapshots.begin(is_needed=True)
            self.has_turned_to_output_snapshots &= self._stage.snapshots.output_snapshots.have_begun()
            self.has_output_snapshots_for_call = self.has_turned_to_output_snapshots and self.background is None

    def _asks_for_pickles(self) -> bool:
        has_hint = self.settings.checkpoint != "snapshot" and any(hasattr(self.cls, it) for it in _HINTS)
        lacks_images = self.saves_every_call and bool(self.settings.deterministic or self._why_no_image)
        return has_hint or lacks_images or self.settings.checkpoint in ("pickle", "pickle_every_call")

    def has_images_with_replies(self) -> bool:
        return self.background is None and not self.settings.keeps_no_history and not self.uses_pickles()

    def warn_of_no_image(self, reason: Exception | str) -> None:
        if self.uses_pickles() or self.settings.checkpoint == "snapshot":
            return self.warn_of_no_pickle(f"can have no snapshot either ({reason})", "snapshot")
        self.warn(
            "snapshot",
            f"can have no snapshot ({reason}), so all its calls are kept, and may be run again to recover it. If its "
            'objects are all of its state, give it checkpoint="pickle".',
        )

    def look_for_gpu(self) -> None:
        """One that it has not reserved."""
        if not self.uses_gpu and gpus.is_in_use():
            self.uses_gpu, self._why_no_image = True, "it uses a GPU"
            if self.settings.checkpoint == "snapshot":
                self.warn_of_no_image(self._why_no_image)

    def is_due_for_gpu(self, run: Run) -> bool:
        """A GPU adds in no fixed order, so no call is left to a replay, unless the user has chosen that."""
        if self.settings.checkpoint != "auto" or run.deterministic or not self.inputs.is_saveable:
            return False
        if (size := self.inputs.state_bytes) > _COSTLY_BYTES and not self._has_named_cost:
            self._has_named_cost = True
            self.warn(
                "gpu-cost",
                f"uses a GPU, so its {size >> 20} MB of state are saved with every reply. If its calls change nothing "
                'on the GPU, or their last bits do not matter, give it checkpoint="pickle".',
            )
        return True

    def is_due_for_nondeterminism(self, run: Run) -> bool:
        return not run.deterministic and not self.settings.keeps_no_history and self.inputs.is_saveable

    def needs_saving_for_finalizers(self) -> bool:
        """The collector would run at other moments in a replay, so no finished call must be replayed."""
        if Nondeterminism.take_collectors_calls() and not self.has_finalizers:
            self.has_finalizers = True
            finalizers.note_call()
        return self.has_finalizers

    def _begin_recovered_call(self, run: Run) -> None:
        self.has_finalizers |= self._held_calls.begin_call(run, may_hold=self.background is None)
        unwinding.begin(TaskContext(self._loaded.attachment.session), run)
        volumes.may_have_more = run.finished
        handles.catch_up()

    def is_due_at_birth(self, run: Run) -> bool:
        """Whether its constructor's reply needs a checkpoint."""
        if not self.uses_pickles():
            self.inputs.note_size(_IMAGE_BYTES)
            self.watch = None if self.overlap else self.checkpointer.watch(self._instance)
        # A deterministic constructor can be run again, so a program that makes many actors waits for no copies.
        return self.uses_pickles() and not run.deterministic

    def save_for_reply(self, *, is_precaution: bool = False) -> Outgoing | None:
        """For a call that could not be replayed. An image has been kept by the time that this returns."""
        run = thread.run
        if self.saves_every_call and self._why_no_image and not self.uses_gpu:
            self._pickled_replies += 1
            if self._pickled_replies.bit_count() == 1:  # An image is tried again, ever more seldom.
                self._why_no_image = None
        if self.uses_pickles() or self.settings.keeps_no_history or self.has_begun_hooks:
            return self.save()
        if run is None or run.deterministic:
            return None
        if self.background is None:
            self.is_replying = True
            if self.has_finalizers and gc.isenabled():  # A call between this image and the next would be made again.
                self._has_paused_collector = True
                gc.disable()
            try:
                if self._stage.snapshots.with_reply(run, is_precaution=is_precaution):
                    if self._stage.snapshots.locked_files.files:
                        Recorder.save()  # The next call may write to them before any output has taken the image along.
                    return None
            finally:
                self.is_replying = False
            if self._has_paused_collector:
                self._resume_collector()
        if self.saves_every_call and not (self.background and self._stage.snapshots.output_snapshots.can_be_had()):
            return self._pickle_for_lack_of_image()
        return None

    def _pickle_for_lack_of_image(self) -> Outgoing | None:
        """If that fails too, it is left to its output snapshots."""
        self._why_no_image = "something is in the way"
        if checkpoint := self.save():
            self.warn("every-call", "can have no snapshot just now, so it is pickled with each reply until it can.")
        else:
            self._why_no_image = None
        return checkpoint

    def save_in_call(self) -> tuple[Outgoing | None] | None:
        """Returns the checkpoint for the call's results, if it could be saved. An image needs none."""
        if self.uses_pickles():
            return (pickled,) if (pickled := self.save()) else None
        run = thread.run
        return (None,) if run and self.has_images_with_replies() and self._stage.snapshots.with_reply(run) else None

    @exempted
    def save(self) -> Outgoing | None:
        if self.settings.keeps_no_history or self.has_begun_hooks:
            self.inputs.is_saveable = False
            return None
        if self.overlap and not self.overlap.quiesce():
            return None
        try:
            checkpoint = self._pickle(None)
        except Exception as error:
            is_excused = self.background and self.background.excuses(error)
            if self.inputs.is_saveable and not is_excused:
                self._why_no_pickle = error.with_traceback(None)
                obstacle = self._stage.snapshots.obstacle()
                obstacle = obstacle or (self._why_no_image and f"can have no snapshot either ({self._why_no_image})")
                # No snapshot goes with a reply, or records what native code reads.
                if obstacle or self.saves_every_call or actor_state.blames_native_code(error):
                    self.warn_of_no_pickle(obstacle)
            self.inputs.is_saveable, self.watch = False, None
            return None
        self.start_afresh()
        leftovers.pass_checkpoint()
        Nondeterminism.forget_images()
        self.inputs.note_checkpoint(checkpoint)
        self.inputs.is_saveable = True
        self._watch_replies()
        return checkpoint

    def start_afresh(self) -> None:
        """A checkpoint is being taken."""
        self.has_unsaved_nondeterminism = False
        if self.background:
            self.background.start_afresh()
        if self.overlap:
            self.overlap.start_afresh()

    def warn_of_no_pickle(self, why_no_snapshot: str | None, topic: str = "checkpoint") -> None:
        if self._why_no_pickle or self.settings.checkpoint == "snapshot":
            error = self._why_no_pickle or RuntimeError('it has checkpoint="snapshot"')
            self.warn(topic, actor_state.explain(error, why_no_snapshot))

    def _pickle(self, midway: Midway | None) -> Outgoing:
        if not hasattr(self.cls, "__upwell_restore__"):
            refuse_strangers()
        if midway and self.background:
            raise RuntimeError("it has threads, or calls that overlap")
        rest = self.background and self.background.at_rest(self._instance)
        maps.overlapping.end_views()
        if midway and thread.run:
            midway = midway._replace(counts=tallying.counts_of(thread.run))
        state = actor_state.state_of(self._instance)
        saved = self.checkpointer.save((_Settings(self.settings), state, rest, midway, self.has_finalizers))
        with unrecorded():
            made.sync(made.unsynced())
        return saved

    def pass_mark(self, frame: types.FrameType) -> None:
        self.marked_run = thread.run
        if self._instance is not None and not self.settings.keeps_no_history and self.uses_pickles():
            self.marks.pass_by(frame, self._instance)

    def go_on(self, method: str) -> Any:
        """Runs the rest of the call that it was restored in the middle of."""
        midway, self.midway, self.marked_run = self.midway, None, thread.run
        assert midway is not None and thread.run is not None
        tallying.go_on_from(thread.run, midway.counts)
        return midway.run(self._instance, method)

    def note_restored(self, past: list[Any]) -> None:
        """This process has come back from an image."""
        self.recovered = True
        if self.background is None and not self.has_finalizers:
            self._held_calls.note_restored()
        self.background.turns.come_back(past) if self.background else self._past.extend(past)

    def _watch_replies(self) -> None:
        self.watch = self.checkpointer.watch(self._instance)
        if self.watch and self.overlap:
            for path in self.watch.large_maps:
                self.warn("maps", actor_state.explain_map(path))
            self.watch = None

    def warn(self, topic: str, trouble: str) -> None:
        name = self.cls.__name__
        self._loaded.attachment.session.warn_once(self.driver, f"{topic}:{name}", f"The actor {name} {trouble}")

    def restore(self, checkpoint: Incoming) -> None:
        self.inputs.note_checkpoint(forwarded(checkpoint))
        with maps.noting_all():
            with ref_futures.resuming():
                _, state, rest, self.midway, self.has_finalizers = self.checkpointer.load(checkpoint)
            self._instance = actor_state.revive(self.cls, state)
        if rest:
            self.get_background().restore(rest)
        self.inputs.note_size(0 if self.uses_pickles() else _IMAGE_BYTES)
        self._watch_replies()
        for path in actor_state.overwritten:
            self.warn("maps", actor_state.explain_overwritten_map(path))
        for path in actor_state.replaced:
            self.warn("disks", f"has been recovered where {path}, which it maps, is another file. Use a shared folder.")
        for path in actor_state.renamed:
            self.warn("segments", f"has been recovered where {path} is taken. Its shared memory has another name now.")
        for path in actor_state.shortened:
            self.warn("files", f"has been recovered where {path} lacks what it had written. Use a shared folder.")


class _Settings:
    """Takes effect as it is unpickled, since the state that follows it in a checkpoint may refer to an event loop."""

    def __init__(self, settings: ActorSettings) -> None:
        self._settings = settings

    def __reduce__(self) -> tuple[Any, ...]:
        return _settle_in, (self._settings,)


def _settle_in(settings: ActorSettings) -> None:
    assert process.actor is not None
    process.actor.settle_in(settings)
