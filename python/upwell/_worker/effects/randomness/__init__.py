"""The global generators of `random`, NumPy and PyTorch. An actor, and each task, has a stream of its own.

A stream is seeded at its first draw, from entropy that is recorded like any other input. So is the first draw after
each output. A replay that finds no record of that seeds the stream again, unless its owner chose the seed: code that
crashed because of a draw would otherwise draw it again.
"""

from __future__ import annotations

import functools
import os
import threading
from collections.abc import Callable
from typing import Any

from upwell._core.process import process
from upwell._core.recording import site_of
from upwell._native import Recorder
from upwell._worker.effects import pytorch, terminals
from upwell._worker.effects.randomness.libraries import NumPyGenerator, StandardGenerator, TorchGenerator
from upwell._worker.effects.randomness.streams import OF_AN_ACTOR, SEED_BYTES, Generator, Stream, drawn
from upwell._worker.patching import sites
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.replay import entropy

_LIBRARIES = {"random": StandardGenerator, "numpy.random": NumPyGenerator, "torch": TorchGenerator}
_ACTOR_SEED = site_of("actor seed")

_generators: dict[str, Generator] = {}
_residents: dict[str, Stream] = {}
"""By library, whether that has been imported or not."""
_forking = threading.local()


def install() -> None:
    _start({name: Stream(entropy.real_urandom(SEED_BYTES), is_new=True) for name in _LIBRARIES})
    for name, kind in _LIBRARIES.items():
        when_imported(name, functools.partial(_adopt, name, kind))
    os.register_at_fork(before=_draw_for_child, after_in_child=_part_from_parent)


def _adopt(name: str, kind: Callable[[Any], Generator], module: Any) -> None:
    _generators[name] = kind(module)
    _generators[name].settle(_residents[name])


def _start(streams: dict[str, Stream]) -> None:
    _residents.update(streams)
    for name, generator in _generators.items():
        generator.settle(_residents[name])


def seed(entropy: bytes, *, is_stale: bool = False) -> None:
    """For all that is not a task."""
    _start({name: Stream(entropy, is_stale=is_stale) for name in _LIBRARIES})


def seed_actor() -> None:
    past = Recorder.recall(_ACTOR_SEED)
    if past is None:
        Recorder.record(_ACTOR_SEED, fresh := OF_AN_ACTOR + entropy.fresh(SEED_BYTES))
    seed(past or fresh, is_stale=past is not None)


def _draw_for_child() -> None:
    """From the record, so that a replay's child draws the same numbers."""
    frame, _forking.is_by_worker = sites.caller(past=terminals.forkpty.__code__), process.is_worker
    _forking.seed = entropy.draw(sites.at(frame, "fork"), SEED_BYTES) if frame else entropy.fresh(SEED_BYTES)
    _forking.is_recorded = bool(frame) or entropy.is_inherited()


def _part_from_parent() -> None:
    """A child keeps a seed that user code chose, as it would anywhere. Python itself has reseeded `random`."""
    fresh = _forking.seed
    if _forking.is_recorded:
        entropy.inherit(fresh)
    if _forking.is_by_worker:  # Otherwise this is a new worker, and its parent a template.
        Generator.has_a_state_for_each_input_stream = (
            False  # A child has no input streams, and could record no seed for one.
        )
    chosen = {name: generator.chosen_stream() for name, generator in _generators.items() if name != "random"}
    _start({name: chosen.get(name) or Stream(fresh, is_new=True) for name in _LIBRARIES})


def begin_step() -> None:
    """Needed only once PyTorch has been imported."""
    if generator := _generators.get("torch"):
        generator.guard.ensure()


def end_task() -> None:
    entropy.end_task()
    while drawn:
        drawn.pop().begin_anew()


def chosen_by_reading() -> set[Generator]:
    return {it for it in _generators.values() if (stream := it.chosen_stream()) and not stream.was_set}


def names() -> dict[int, Any]:
    """By its `id`, how to pickle each generator by name. An actor may refer to one: `self.draw = random.random`."""
    return {id(generator.instance): (_instance, (name,)) for name, generator in _generators.items()}


def _instance(name: str) -> Any:
    __import__(name)
    return _generators[name].instance


def save() -> Any:
    streams = {name: _generators[name].save() if name in _generators else it.save() for name, it in _residents.items()}
    return streams, pytorch.save()


def restore(saved: Any) -> None:
    streams, pytorch_state = saved
    pytorch.restore(pytorch_state)
    _start({name: Stream(seed, state, is_chosen, is_stale=True) for name, (seed, state, is_chosen) in streams.items()})
