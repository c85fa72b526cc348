"""Puts the recorder between a worker's code and each source of input that a replay would find changed."""

from __future__ import annotations

from typing import Any

from upwell._native import Recorder
from upwell._worker.inputs import branches, clocks, completions, entropy, files, locations, outside, peers

_SMALL_STATE_BYTES = 256 << 10
"""An actor this small is checkpointed with the reply to any call that touched the outside world."""
_SMALL_TAPE_BYTES = 16 << 10
_STATE_PER_BYTE_READ = 4


def install() -> None:
    """For the template, once it has imported all that should keep the real functions."""
    for source in clocks, entropy, branches, completions, files, peers, locations:
        source.install()


def prefers_checkpoint(state_bytes: int) -> bool:
    """Whether the actor's call that has just ended is better saved with its outcome than left to be replayed."""
    tape_bytes, has_gap = Recorder.usage() or (0, False)
    read_bytes = outside.take_bytes_read()
    if read_bytes is not None and state_bytes <= max(_SMALL_STATE_BYTES, _STATE_PER_BYTE_READ * read_bytes):
        return True
    return has_gap or tape_bytes > max(_SMALL_TAPE_BYTES, state_bytes)


def has_gap() -> bool:
    """Whether the thread's step has read something that could not be recorded."""
    return (Recorder.usage() or (0, False))[1]


def save(instance: Any) -> Any:
    """What an actor's checkpoint holds for the sake of its inputs."""
    return Recorder.save_timeline(), locations.save(instance)


def restore(instance: Any, saved: Any) -> None:
    timeline, places = saved
    if timeline:
        Recorder.restore_timeline(timeline)
    locations.restore(instance, places)
