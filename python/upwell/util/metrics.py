"""Counters, gauges and histograms, for Prometheus, the dashboard and `upwell list metrics`. See docs/jobs.md."""

from __future__ import annotations

import bisect
import contextlib
import math
import numbers
import os
import re
import threading
import warnings
from collections.abc import Sequence

from upwell._core.measures import Tally, Update
from upwell._core.process import Engine, process, thread
from upwell._core.ray_libraries import calling_module
from upwell._driver import ending
from upwell._native import Session
from upwell.exceptions import SessionLost

__all__ = ["Counter", "Gauge", "Histogram", "Metric"]

_NAME = re.compile(r"[a-zA-Z_:][a-zA-Z0-9_:]*")
_TAG_KEY = re.compile(r"(?!__|upwell_(job|shard)$)[a-zA-Z_][a-zA-Z0-9_]*")
_SETTER = "__actor"
"""The label by which each actor has a gauge's value of its own. No reader sees it."""
_DRIVERS_GAP_S = 0.5


class Metric:
    """It holds no value, so it can be made anywhere, and passed to tasks and actors."""

    _kind = ""
    _is_dropped = True
    """So is one from the pickle of a release that had no metrics."""

    def __init__(self, name: str, description: str = "", tag_keys: tuple[str, ...] | None = None) -> None:
        if not name:
            raise ValueError("Empty name is not allowed. Please provide a metric name.")
        if not isinstance(tag_keys := tag_keys or (), tuple):
            raise TypeError(f"tag_keys should be a tuple type, got: {type(tag_keys)}")
        for key in tag_keys:
            if not isinstance(key, str):
                raise TypeError(f"Tag keys must be str, got {type(key)}.")
        self._name, self._description, self._tag_keys = name, str(description), tag_keys
        self._default_tags: dict[str, str] = {}
        bad_keys = [key for key in tag_keys if not _TAG_KEY.fullmatch(key) or (key, self._kind) == ("le", "histogram")]
        if bad := (bad_keys if _NAME.fullmatch(name) else [name]):
            trouble = f"Prometheus has no room for {bad[0]!r}: use letters, digits and _, and no name that is reserved"
            warnings.warn(f"The values of the metric {name} are dropped. {trouble}.", stacklevel=2)
        # Ray's libraries time most of their own calls, for panels of a dashboard that we do not have.
        self._is_dropped = bool(bad) or calling_module().startswith("ray.")

    def set_default_tags(self, default_tags: dict[str, str]) -> Metric:
        """For each update that does not give these itself. Returns the metric."""
        _check_values(default_tags)
        if unknown := [key for key in default_tags if key not in self._tag_keys]:
            raise ValueError(f"Unrecognized tag key {unknown[0]}.")
        self._default_tags = dict(default_tags)
        return self

    @property
    def info(self) -> dict[str, object]:
        keys, defaults = self._tag_keys, self._default_tags
        return {"name": self._name, "description": self._description, "tag_keys": keys, "default_tags": defaults}

    def _labels(self, tags: dict[str, str] | None) -> tuple[tuple[str, str], ...]:
        if tags:
            _check_values(tags)
        tags = self._default_tags | (tags or {})
        if missing := [key for key in self._tag_keys if key not in tags]:
            raise ValueError(f"Missing value for tag key(s): {','.join(missing)}.")
        return tuple(sorted({key: tags[key] for key in self._tag_keys}.items()))

    def _update(self, value: float, tags: dict[str, str] | None) -> None:
        if not self._is_dropped:
            _record([((self._name, self._kind, "", self._labels(tags)), self._description, value)])


class Counter(Metric):
    """A sum that only grows. Prometheus sees it as `ray_NAME_total`."""

    _kind = "counter"

    def inc(self, value: float = 1.0, tags: dict[str, str] | None = None) -> None:
        if not _number(value) > 0:
            raise ValueError(f"value must be >0, got {value}")
        self._update(float(value), tags)


class Gauge(Metric):
    """The sum of each actor's last value, and of the last from any other code. Prometheus sees it as `ray_NAME`."""

    _kind = "gauge"

    def _labels(self, tags: dict[str, str] | None) -> tuple[tuple[str, str], ...]:
        actor = None if process.is_script else process.actor
        return super()._labels(tags) + (((_SETTER, actor.id.hex()),) if actor and actor.id else ())

    def set(self, value: float | None, tags: dict[str, str] | None = None) -> None:
        """None changes nothing."""
        if value is not None:
            self._update(_number(value), tags)


class Histogram(Metric):
    """Counts observations by the least of the `boundaries` that each does not exceed."""

    _kind = "histogram"

    def __init__(
        self,
        name: str,
        description: str = "",
        boundaries: Sequence[float] | None = None,
        tag_keys: tuple[str, ...] | None = None,
    ) -> None:
        super().__init__(name, description, tag_keys)
        if boundaries is None or not len(boundaries):
            raise ValueError("boundaries argument should be provided when using the Histogram class, such as [0.1, 1].")
        self.boundaries = sorted(filter(math.isfinite, set(map(_number, boundaries))))

    def observe(self, value: float, tags: dict[str, str] | None = None) -> None:
        if self._is_dropped:
            return
        labels, value = self._labels(tags), _number(value)
        first = len(self.boundaries) if math.isnan(value) else bisect.bisect_left(self.boundaries, value)
        bounds = enumerate([*map(repr, self.boundaries), "+Inf"])
        parts = [("_bucket", (*labels, ("le", bound)), float(index >= first)) for index, bound in bounds]
        parts += ("_count", labels, 1.0), ("_sum", labels, value)
        _record([((self._name, self._kind, suffix, its), self._description, amount) for suffix, its, amount in parts])

    @property
    def info(self) -> dict[str, object]:
        return super().info | {"boundaries": self.boundaries}


def _check_values(tags: dict[str, str]) -> None:
    for value in tags.values():
        if not isinstance(value, str):
            raise TypeError(f"Tag values must be str, got {type(value)}.")


def _number(value: object) -> float:
    if not isinstance(value, numbers.Real):
        raise TypeError(f"value must be int or float, got {type(value)}.")
    return float(value)


def _record(updates: list[Update]) -> None:
    """A process that is not connected has nobody to tell."""
    if not (attachment := thread.attachment or process.attachment) or process.engine is not Engine:
        return
    if not process.is_worker:
        return _of_driver.add(attachment.session, updates)
    from upwell._worker.run import tallying  # No driver has a use for a worker's modules.

    tallying.add(updates)


class _OfDriver:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._tally: Tally | None = None

    def add(self, session: Session, updates: list[Update]) -> None:
        with self._lock:
            if self._tally is None:
                self._tally = Tally(session, session.caller_id, None, None)
                timer = threading.Timer(_DRIVERS_GAP_S, self.send)
                timer.daemon = True
                with contextlib.suppress(RuntimeError):  # The interpreter is exiting, and that sends it.
                    timer.start()
            self._tally.add(updates)

    def send(self) -> None:
        with self._lock, contextlib.suppress(SessionLost):
            tally, self._tally = self._tally, None
            if tally:
                tally.send()


_of_driver = _OfDriver()
ending.before_disconnect.append(_of_driver.send)
os.register_at_fork(after_in_child=_of_driver.__init__)  # type: ignore[misc]
