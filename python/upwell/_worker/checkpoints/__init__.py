"""Pickles an actor's state so that it comes back exactly, or not at all."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any

from upwell._native import ObjectRef, adopt
from upwell._serialization import custom_reducers
from upwell._worker import inputs, randomness
from upwell._worker.checkpoints.arrays import SharedMemory
from upwell._worker.checkpoints.pickling import StatePickler, StateUnpickler

if TYPE_CHECKING:
    from upwell._native import Outgoing


def state_of(instance: Any) -> Any:
    """All that an actor is restored from."""
    own = instance.__upwell_save__() if hasattr(type(instance), "__upwell_save__") else instance
    return custom_reducers, own, randomness.save(), inputs.save(instance)


def revive(cls: Any, state: Any) -> Any:
    """The instance whose `state_of` this is."""
    reducers, instance, generators, saved_inputs = state
    custom_reducers.update(reducers)
    if hasattr(cls, "__upwell_restore__"):
        saved, instance = instance, cls.__new__(cls)
        instance.__upwell_restore__(saved)
    inputs.restore(instance, saved_inputs)
    randomness.restore(generators)  # Last, since restoring the rest may draw from them.
    return instance


def save(state: Any, code: ObjectRef[Any], classes: list[type]) -> Outgoing:
    """`classes` came with `code`. They are named by their place in it, rather than pickled again."""
    pickler = StatePickler(classes)
    payload = pickler.payload(state)
    # Which arrays overlap is known only once all have been seen. Pickling every view with its base would spare this
    # second pass, but a small view may be all that is kept of a huge array.
    if shared := SharedMemory(pickler.arrays):
        payload = StatePickler(classes, shared).payload(state)
    tag, pieces, buffers, refs = payload
    return tag, pieces, [code._id, *buffers], [code, *refs]


def code_of(checkpoint: Any) -> ObjectRef[Any]:
    return adopt(bytes(checkpoint[2][0]))


def load(checkpoint: Any, classes: list[type]) -> Any:
    _, stream, buffers, _ = checkpoint
    # Copies, since the actor will write to its arrays.
    return StateUnpickler(stream, [bytearray(buffer) for buffer in buffers[1:]], classes).load()
