"""Has a submitted script that is run again go on with the runs of Tune that it had begun.

A job lists its runs in one file in their storage. A run that some other job left under the same name is not resumed.
"""

from __future__ import annotations

import collections
import functools
import hashlib
import importlib
import json
import re
from typing import Any

from upwell._process import process

_PASSING = re.compile(r"0x[0-9a-f]+|\d{4}-\d\d-\d\d_\d\d-\d\d-\d\d")
"""Addresses, and the times that Tune puts in names."""
_STATE_PREFIX = "experiment_state-"

_begun: collections.Counter[str] = collections.Counter()


def install(tuner_class: Any) -> None:
    fit_for_real = tuner_class.fit

    @functools.wraps(fit_for_real)
    def fit(tuner: Any) -> Any:
        if not (script := process.script):
            return fit_for_real(tuner)
        with script.outside_history():
            if not tuner._is_restored:
                _resume_or_list(tuner, script.driver)
            return fit_for_real(tuner)

    tuner_class.fit = fit


def _resume_or_list(tuner: Any, driver: str) -> None:
    arrow, tune = importlib.import_module("pyarrow.fs"), importlib.import_module("ray.tune")
    settings = tuner._run_config
    find = importlib.import_module("ray.train._internal.storage").get_fs_and_path
    storage, folder = find(settings.storage_path, settings.storage_filesystem)

    def states_of(name: str) -> list[str]:
        files = storage.get_file_info(arrow.FileSelector(f"{folder}/{name}", allow_not_found=True))
        return [file.base_name for file in files if file.base_name.startswith(_STATE_PREFIX)]

    path, key = f"{folder}/.upwell-{driver}", _key_of(tuner)
    try:
        with storage.open_input_stream(path) as file:
            runs = json.loads(file.read())
    except (FileNotFoundError, ValueError):
        runs = {}
    for name, (owner, earlier_states) in runs.items():
        if owner == key and set(states_of(name)) - set(earlier_states):
            settings.name, tuner._resume_config, tuner._is_restored = name, tune.ResumeConfig(), True
            return
    runs[settings.name] = key, states_of(settings.name)
    with storage.open_output_stream(path) as file:
        file.write(json.dumps(runs).encode())


def _key_of(tuner: Any) -> str:
    """The same for the same run in each start of the script, even if that leaves others out."""
    described = _PASSING.sub("", repr((tuner._run_config.name, tuner.trainable, tuner.param_space)))
    digest = hashlib.sha256(described.encode(errors="replace")).hexdigest()
    _begun[digest] += 1
    return f"{digest}-{_begun[digest]}"
