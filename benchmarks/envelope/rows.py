"""The table of rows."""

import importlib
import pkgutil
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from benchmarks.envelope.rig import Rig

Measure = Callable[[Rig, int], None]


class Row(NamedTuple):
    measure: Measure
    usual_size: int


_rows: dict[str, Row] = {}


def row(usual_size: int) -> Callable[[Measure], Measure]:
    """The function's name is the row's, and its docstring says what the size means."""

    def register(measure: Measure) -> Measure:
        _rows[measure.__name__.replace("_", "-")] = Row(measure, usual_size)
        return measure

    return register


def all_rows() -> dict[str, Row]:
    for module in pkgutil.iter_modules([str(Path(__file__).parent)]):
        importlib.import_module(f"{__package__}.{module.name}")
    return _rows
