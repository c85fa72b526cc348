"""Pickles an actor's state so that it comes back exactly, or not at all."""

from __future__ import annotations

import pickle
from typing import Any

from upwell._core import classes
from upwell._core.serialization import custom_reducers
from upwell._native import Nondeterminism, ObjectRef, adopt
from upwell._worker.checkpoint.pickle.checkpointer import Checkpointer as Checkpointer
from upwell._worker.checkpoint.pickle.checkpointer import HiddenStateError
from upwell._worker.checkpoint.pickle.files import overwritten as overwritten
from upwell._worker.checkpoint.pickle.files import replaced as replaced
from upwell._worker.checkpoint.pickle.files import shortened as shortened
from upwell._worker.effects import pytorch, randomness, shims
from upwell._worker.effects.processes.segments import renamed as renamed


def state_of(instance: Any) -> Any:
    """All that an actor is restored from."""
    pytorch.await_gpus()
    own = instance.__upwell_save__() if hasattr(type(instance), "__upwell_save__") else instance
    return custom_reducers, own, randomness.save(), shims.save(), classes.save()


def revive(cls: Any, state: Any) -> Any:
    """The instance whose `state_of` this is."""
    reducers, instance, generators, saved_inputs, *of_classes = state  # Formats up to 37 lack the last.
    classes.restore(dict(*of_classes))
    custom_reducers.update(reducers)
    if hasattr(cls, "__upwell_restore__"):
        saved, instance = instance, cls.__new__(cls)
        instance.__upwell_restore__(saved)
    shims.restore(saved_inputs)
    randomness.restore(generators)  # Last, since restoring the rest may draw from them.
    return instance


def code_of(checkpoint: Any) -> ObjectRef[Any]:
    return adopt(bytes(checkpoint[2][0]))


def heeded_by(checkpoint: Any) -> int:
    """How many of its job's answers the actor had taken. Formats up to 38 do not say."""
    return next(iter(pickle.loads(checkpoint[2][2])[5:]), 0)


def gpus_of(checkpoint: Any) -> bytes:
    return bytes(checkpoint[2][1])


def blames_native_code(error: Exception) -> bool:
    return isinstance(error, HiddenStateError) and not error.sign


def explain(error: Exception, why_no_snapshot: str | None) -> str:
    """Why an actor cannot be pickled, and what to do about it. It follows the actor's name."""
    cure, caveat = "Give it __upwell_save__ and __upwell_restore__ methods", ""
    if isinstance(error, HiddenStateError):
        cure += (
            f", or, if that keeps nothing that matters, the class attribute __upwell_stateless__ = [{error.library!r}]"
        )
    if blames_native_code(error) and not Nondeterminism.has_interception():
        caveat = " A clock or entropy that this native code reads itself is not recorded, so a replay reads another."
    if why_no_snapshot is None:
        instead = "so it is saved by snapshots of its process, which are larger and need a like machine to come back on"
        return f"cannot be checkpointed as a pickle ({error}), {instead}.{caveat} For pickles, g{cure[1:]}."
    kept = f"and {why_no_snapshot}, so all its calls are kept, and would be run again to recover it"
    return f"cannot be checkpointed ({error}), {kept}.{caveat} {cure}."


def explain_overwritten_map(path: str) -> str:
    return (
        f"has been recovered, and {path}, which it maps, may have changed since its last reply. If a call was cut "
        "short after writing there, it now writes again. That is harmless if it assigns to the map, but not if it "
        "adds to it."
    )


def explain_map(path: str) -> str:
    return (
        f"writes to {path} through a memory map, and cannot be checkpointed with every reply. After a recovery its "
        "last calls would find their own writes already there. Have them assign to the map, and not add to it."
    )
