"""Gives the classes that a step defines the same IDs each time that it runs.

cloudpickle draws a random ID for each class that it pickles by value, and knows the class by it wherever it goes. A
replay would then make different submissions, and would not know the instances in its old results for its own.
"""

from __future__ import annotations

import collections
import contextlib
from typing import Any

from cloudpickle import cloudpickle

from upwell._core.process import attached, process, thread
from upwell._core.serialization import Pickler, dumps
from upwell._native import digest

_ids = cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS
_classes = cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID
_known_or_random_id = cloudpickle._get_or_create_tracker_id


def make_ids_repeatable() -> None:
    cloudpickle._get_or_create_tracker_id = _id_of


def _id_of(cls: Any) -> Any:
    if thread.run is None or cls in _ids:
        return _known_or_random_id(cls)
    if thread.classes_named is None:
        thread.classes_named = collections.Counter()
    thread.classes_named[cls.__name__] += 1
    # A script's editions go by its machine's files too, which a replay may find changed.
    program = attached().program.changed(edition=0) if process.is_script else attached().program
    origin = program.token, thread.run.id, cls.__name__, thread.classes_named[cls.__name__]
    _ids[cls] = digest(dumps(origin)).hex()
    # The ID covers the class's contents too, since a step that is not deterministic may define another in its place.
    with contextlib.suppress(Exception):  # A checkpoint's pickler takes more than this one does. Any other will raise.
        _ids[cls] = digest(Pickler().payload(cls)).hex()
    _classes[_ids[cls]] = cls
    return _ids[cls]
