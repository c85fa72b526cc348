"""Has a submitted script that is run again go on with the runs of Tune and Train that it had begun.

A job lists its runs in one file in their storage. A run that some other job left under the same name is not resumed.
"""

from __future__ import annotations

import collections
import functools
import hashlib
import importlib
import json
import pickle
import random
import re
import sys
from collections.abc import Callable
from typing import Any

from upwell._as_ray import orphans
from upwell._core.objects import put
from upwell._core.process import attached, process
from upwell._native import Nondeterminism, Recorder
from upwell.exceptions import RayActorError

_PASSING = re.compile(r"0x[0-9a-f]+|\d{4}-\d\d-\d\d_\d\d-\d\d-\d\d")
"""Addresses, and the times that Tune puts in names."""
_STATE_PREFIX = "experiment_state-"
_GENERATORS = "_upwell_generators"
_NODE_WAS_LOST = "its node was lost"
"""Of an actor's death. That node may be back already, and be the driver's again."""

_begun: collections.Counter[str] = collections.Counter()


def unrepeatable(real: Any) -> Any:
    """For a library's loop that no replay would follow. An actor that has run it is checkpointed with its reply."""

    @functools.wraps(real)
    def run(*args: Any, **keywords: Any) -> Any:
        try:
            return real(*args, **keywords)
        finally:
            if process.actor and not process.script and Recorder.is_recording():
                Nondeterminism.note()

    return run


def adapt_tuner(tuner_class: Any) -> None:
    fit_for_real = tuner_class.fit

    def resume(tuner: Any) -> Any:
        settings, tune = tuner._run_config, importlib.import_module("ray.tune")
        place = settings.storage_path, settings.storage_filesystem
        if not tuner._is_restored and (
            name := _find_or_list(settings.name, tuner.trainable, tuner.param_space, *place)
        ):
            settings.name, tuner._resume_config, tuner._is_restored = name, tune.ResumeConfig(), True
        return fit_for_real(tuner)

    @functools.wraps(fit_for_real)
    def fit(tuner: Any) -> Any:
        if not process.script:
            return fit_for_real(tuner)
        grid = _as_run_of_script(lambda: resume(tuner))
        tuner._experiment_analysis = grid._experiment_analysis  # It may have come from the log.
        return grid

    tuner_class.fit = unrepeatable(fit)


def adapted_run(run_for_real: Any) -> Any:
    def resume(trainable: Any, options: dict[str, Any]) -> Any:
        tune, storage = map(importlib.import_module, ("ray.tune", "ray.train._internal.storage"))
        is_plain = not isinstance(trainable, tune.Experiment | list) and not options.get("resume")
        if is_plain and not options.get("resume_config"):
            name = options.get("name") or storage.StorageContext.get_experiment_dir_name(trainable)
            path = options.get("storage_path") or importlib.import_module("ray.train.constants").DEFAULT_STORAGE_PATH
            begun = _find_or_list(name, trainable, options.get("config"), path, options.get("storage_filesystem"))
            options.update(name=begun or name, resume_config=tune.ResumeConfig() if begun else None)
        return run_for_real(trainable, **options)

    @functools.wraps(run_for_real)
    def run(run_or_experiment: Any, **options: Any) -> Any:
        if not process.script or sys._getframe(1).f_globals.get("__name__") == "ray.tune.impl.tuner_internal":
            return unrepeatable(orphans.ended_with_driver()(run_for_real))(run_or_experiment, **options)
        return _as_run_of_script(lambda: resume(run_or_experiment, options))

    return run


def adapt_trainer(trainer_class: Any) -> None:
    """A run goes on from the checkpoints under its name."""
    fit_for_real = trainer_class.fit

    @functools.wraps(fit_for_real)
    def fit(trainer: Any) -> Any:
        work = functools.partial(_fit_beside_driver, fit_for_real, trainer)
        return _as_run_of_script(work) if process.script else work()

    trainer_class.fit = unrepeatable(orphans.ended_with_driver()(fit))


def _fit_beside_driver(fit: Any, trainer: Any) -> Any:
    """Train ties its controller to the driver's node, since on Ray the two can only die together."""
    while True:
        node = attached().session.node_id
        try:
            return fit(trainer)
        except RayActorError as error:
            if attached().session.node_id == node and _NODE_WAS_LOST not in str(error):
                raise


def _as_run_of_script(work: Callable[[], Any]) -> Any:
    """Its outcome is logged, and the script is saved as it ends, since no replay would call its callbacks again."""
    assert process.script
    try:
        return process.script.outside_history(work)
    finally:
        if Recorder.is_recording():
            Nondeterminism.note()
            Nondeterminism.save_ahead()
            put(None)  # It waits for the save.


def adapt_controller(controller_class: Any) -> None:
    """A search draws from the global generators, which a replay has as they were at its beginning. So they are saved
    with the search's own state, and come back with that."""
    get_for_real, set_for_real = controller_class.__getstate__, controller_class.__setstate__
    numpy = importlib.import_module("numpy.random")
    saved_here: set[str] = set()

    def get_state(controller: Any) -> dict[str, Any]:
        state: dict[str, Any] = get_for_real(controller)
        if process.script:
            generators = pickle.dumps((random.getstate(), numpy.get_state(legacy=False))).hex()
            state[_GENERATORS] = str(process.script.driver), generators
            saved_here.add(controller.experiment_path)
        return state

    def set_state(controller: Any, state: dict[str, Any]) -> None:
        driver, generators = state.pop(_GENERATORS, ("", ""))
        set_for_real(controller, state)
        if process.script and driver == str(process.script.driver) and controller.experiment_path not in saved_here:
            pythons, numpys = pickle.loads(bytes.fromhex(generators))
            random.setstate(pythons)
            numpy.set_state(numpys)

    controller_class.__getstate__, controller_class.__setstate__ = get_state, set_state


def _find_or_list(name: str, trainable: Any, space: Any, storage_path: Any, filesystem: Any) -> str | None:
    """The name under which this job has begun that run, if it has."""
    assert process.script
    arrow, find = importlib.import_module("pyarrow.fs"), importlib.import_module("ray.train._internal.storage")
    storage, folder = find.get_fs_and_path(storage_path, filesystem)

    def states_of(name: str) -> list[str]:
        files = storage.get_file_info(arrow.FileSelector(f"{folder}/{name}", allow_not_found=True))
        return [file.base_name for file in files if file.base_name.startswith(_STATE_PREFIX)]

    path, key = f"{folder}/.upwell-{process.script.driver}", _key_of(name, trainable, space)
    try:
        with storage.open_input_stream(path) as file:
            runs = json.loads(file.read())
    except (FileNotFoundError, ValueError):
        runs = {}
    for begun, (owner, earlier_states) in runs.items():
        if owner == key and set(states_of(begun)) - set(earlier_states):
            return str(begun)
    runs[name] = key, states_of(name)
    storage.create_dir(folder)
    with storage.open_output_stream(path) as file:
        file.write(json.dumps(runs).encode())
    return None


def _key_of(*description: Any) -> str:
    """The same for the same run in each start of the script, even if that leaves others out."""
    described = _PASSING.sub("", repr(description))
    digest = hashlib.sha256(described.encode(errors="replace")).hexdigest()
    _begun[digest] += 1
    return f"{digest}-{_begun[digest]}"
