"""RLlib and Train count things for Ray's dashboard. What they count is dropped. Anybody else is told so."""

import sys
import warnings
from typing import Any

from upwell._as_ray import absent


class Metric:
    def __init__(self, name: str, *_args: Any, **_keywords: Any) -> None:
        if not sys._getframe(1).f_globals.get("__name__", "").startswith("ray."):
            warnings.warn(f"{absent.lacking(__name__)} The values of {name} are dropped.", stacklevel=2)

    def set_default_tags(self, default_tags: dict[str, str]) -> "Metric":
        return self

    def _drop(self, value: float = 1.0, tags: dict[str, str] | None = None) -> None:
        pass


class Counter(Metric):
    inc = Metric._drop


class Gauge(Metric):
    set = Metric._drop


class Histogram(Metric):
    observe = Metric._drop
