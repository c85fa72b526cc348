"""Decides what is saved with an actor's reply: nothing but its inputs, a checkpoint, or an output snapshot."""

from __future__ import annotations

from typing import TYPE_CHECKING

from upwell._core import ref_futures
from upwell._native import Nondeterminism, Recorder
from upwell._worker.effects import gpus
from upwell._worker.effects.files import maps
from upwell._worker.replay import outside

if TYPE_CHECKING:
    from upwell._native import Outgoing, Run
    from upwell._worker.checkpoint.image.imaging import Snapshotter
    from upwell._worker.drill.probe import Probe
    from upwell._worker.run.actors import ActorInstance

_is_worth_a_look, _take_nondeterminism = Recorder.is_worth_a_look, Nondeterminism.take_at_reply
_replace_has_read = Nondeterminism.replace_has_read


class CheckpointPolicy:
    def __init__(self, snapshots: Snapshotter, probe: Probe | None) -> None:
        self._snapshots, self._probe = snapshots, probe

    def with_reply(self, actor: ActorInstance, run: Run, checkpoint: Outgoing | None) -> Outgoing | None:
        """For a step that has run alone, and may have a `checkpoint` already. An image is kept before this returns."""
        if gpus.are_present and not actor.uses_gpu:
            actor.look_for_gpu()
        is_nondeterministic = _is_nondeterministic(actor)
        is_due = self._is_due(actor, run, is_nondeterministic)
        if _replace_has_read(False) and Recorder.is_recording():
            outside.touch_unrecorded()
        if _is_worth_a_look():
            is_due = is_due or (self._snapshots.locked_files.has_others() and actor.has_images_with_replies())
            checkpoint = actor.inputs.end_call(run, is_due or checkpoint is not None) or checkpoint
        if is_due and not run.finished:
            checkpoint = actor.save_for_reply()
        elif actor.is_unseen and checkpoint is None and self._is_due_unseen(actor, run):
            checkpoint = actor.save_for_reply(is_precaution=True)
        lacks_pickle = checkpoint is None and not run.finished
        if (is_nondeterministic or actor.has_output_snapshots_for_call) and lacks_pickle and actor.uses_pickles():
            actor.turn_to_output_snapshots()
        if ref_futures.resolvers and ref_futures.are_any_awaited():
            self._snapshots.output_snapshots.begin()  # Their callbacks will race with the next calls.
        return checkpoint

    def is_due_when_alone(self, actor: ActorInstance, run: Run) -> bool:
        """For a call that may overlap others. Its checkpoint goes with the next reply that does not."""
        actor.note_open_files()  # What native code has opened is about to be forgotten.
        if gpus.are_present:
            actor.look_for_gpu()
        if _is_nondeterministic(actor):
            if actor.inputs.is_saveable:
                self._snapshots.output_snapshots.begin(is_needed=True, lasts=False)
            else:
                actor.turn_to_output_snapshots()
            actor.has_unsaved_nondeterminism |= actor.is_due_for_nondeterminism(run)
        elif actor.is_unseen:
            actor.has_unsaved_nondeterminism |= actor.is_due_for_nondeterminism(run)
        is_nondeterministic = actor.has_unsaved_nondeterminism and actor.inputs.is_saveable and actor.uses_pickles()
        return not run.finished and (is_nondeterministic or (actor.uses_gpu and actor.is_due_for_gpu(run)))

    def _is_due(self, actor: ActorInstance, run: Run, is_nondeterministic: bool) -> bool:
        """Whether a replay of the step might not come to the same state."""
        needs_pickle = run.kind == "constructor" and actor.is_due_at_birth(run)
        locked, opened = self._snapshots.locked_files, self._snapshots.open_files
        if is_nondeterministic and (
            not actor.has_images_with_replies() or self._snapshots.output_snapshots.cover_outputs()
        ):
            self._snapshots.output_snapshots.begin(is_needed=True, lasts=False)
            is_nondeterministic = (
                actor.is_due_for_nondeterminism(run) and not self._snapshots.output_snapshots.can_be_had()
            )
        return bool(
            needs_pickle
            or actor.has_output_snapshots_for_call
            or actor.saves_every_call
            or (is_nondeterministic and actor.is_due_for_nondeterminism(run))
            or (self._probe is not None and self._probe.wants_checkpoint(actor))
            or (actor.uses_gpu and actor.is_due_for_gpu(run))
            or (actor.watch is not None and actor.watch.is_due())
            or ((maps.paths or opened.maps) and self._have_maps_outrun_image(actor))
            or (opened.rewritten and opened.has_closed_rewritten() and actor.has_images_with_replies())
            or (locked.files and (locked.has_changed() or locked.has_let_go()) and actor.has_images_with_replies())
        )

    def _is_due_unseen(self, actor: ActorInstance, run: Run) -> bool:
        return (
            not run.finished
            and actor.is_due_for_nondeterminism(run)
            and not self._snapshots.output_snapshots.cover_outputs()
        )

    def _have_maps_outrun_image(self, actor: ActorInstance) -> bool:
        # The reply's snapshot holds them. A segment's maker was seen to be replayed in spite of output snapshots.
        if (
            Nondeterminism.has_interception()
            and self._snapshots.output_snapshots.cover_outputs()
            and not maps.has_segments()
        ):
            return False
        return actor.has_images_with_replies() and self._snapshots.open_files.have_maps_outrun_image()


def _is_nondeterministic(actor: ActorInstance) -> bool:
    """Since it was last asked."""
    return _take_nondeterminism() | actor.asks_who_it_is | actor.needs_saving_for_finalizers()
