"""What joblib's own processes have returned. It cuts work into batches by the clock, so the whole list is one input.

A replay does the work again, as it does a pool's, and is then given the first results.
"""

from __future__ import annotations

import contextlib
import functools
import io
import itertools
import os
import pickle
from collections.abc import Iterator
from typing import Any

import cloudpickle

from upwell._core.process import process
from upwell._core.recording import recall, record, site_of, unrecorded
from upwell._native import Nondeterminism, Recorder
from upwell._worker.patching import sites
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.replay import disks, input_streams, outside
from upwell._worker.replay.spawning import here

_MAX_RESULTS_BYTES = 32 << 20


def install() -> None:
    when_imported("joblib.parallel", _adapt)


def _adapt(module: Any) -> None:
    """Work that stays in this process has no frame of the engine's beneath it, which would rule out savepoints."""
    sites.note_package(os.path.dirname(module.__file__))  # Its threads take its locks in another order in a replay.
    if not (real := getattr(module.Parallel, "_get_outputs", None)):
        return

    def outputs(self: Any, pieces: Any, ahead: Any) -> Any:
        if not (frame := sites.caller()) or type(self._backend).__name__ != "LokyBackend":
            return real(self, pieces, ahead)
        if self.return_generator:
            Nondeterminism.note()
            return real(self, pieces, ahead)
        # The caller draws the first few, and whichever thread hears of a result draws the rest.
        if (
            self._original_iterator is not None
            and not here.logical_thread
            and (input_stream := input_streams.start("pieces for joblib"))
        ):
            draw = functools.partial(input_streams.run_as, input_stream, next, self._original_iterator, None)
            self._original_iterator = iter(draw, None)
            pieces = itertools.islice(self._original_iterator, ahead)
        return _all_at_once(sites.at(frame, "joblib's results"), real(self, pieces, ahead))

    sites.replace(module.Parallel, "_get_outputs", outputs)


def _all_at_once(site: int, outputs: Iterator[Any]) -> Iterator[Any]:
    from upwell._worker.effects import randomness  # That imports this package.

    chosen = randomness.chosen_by_reading()
    yield next(outputs)  # This only says that the work has begun.
    results = list(outputs)
    # To pickle a piece such as `np.random.normal` reads the generator's state, at no fixed point among the draws.
    for generator in () if process.actor else sorted(randomness.chosen_by_reading() - chosen, key=lambda it: it.name):
        generator.keep_to_first_state(site_of(site, generator.name))
    yield from _as_before(site, results)


def _as_before(site: int, results: list[Any]) -> Any:
    if past := recall(site):
        pickled = outside.fetch(past[0]) if past[0] else None
        with unrecorded():
            first = pickle.loads(pickled) if pickled else results
            return results if pickled and _are_files_replaced(first, results) else first
    try:
        with unrecorded():
            pickled = cloudpickle.dumps(results)
    except Exception:
        pickled = None
    is_kept = pickled and len(pickled) <= min(_MAX_RESULTS_BYTES, Recorder.room_bytes())
    if not record(site, outside.keep(pickled) if pickled and is_kept else None):
        Nondeterminism.note()
    return results


def _are_files_replaced(first: list[Any], results: list[Any]) -> bool:
    """Whether the work has made other files this time, and the first results name one that has gone."""
    old, new = _names_in(first), _names_in(results)
    return any(map(disks.exists, new - old)) and not all(map(disks.exists, old - new))


def _names_in(results: list[Any]) -> set[str]:
    """All that may be paths."""
    names = set()

    class Finder(cloudpickle.Pickler):  # type: ignore[misc]
        def persistent_id(self, value: Any) -> None:
            if isinstance(value, str | os.PathLike):
                names.add(os.fsdecode(value))

    with contextlib.suppress(Exception):
        Finder(io.BytesIO()).dump(results)
    return names
