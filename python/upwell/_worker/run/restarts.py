"""Tells one of Ray's libraries that its actor has started again, and has lost its state."""

from __future__ import annotations

import functools
from collections.abc import Callable
from typing import Any, NoReturn

from upwell._remote.extras import is_async, is_generator
from upwell.exceptions import ActorUnavailableError

_MAX_FAILURES = 8


class RestartReport:
    """The first call fails. RLlib does not read every reply, so its calls go on failing until it probes the actor."""

    def __init__(self, cls: type) -> None:
        self._name, self._failures = cls.__name__, 0
        self._is_probed = any(base.__name__ == "FaultAwareApply" for base in cls.__mro__)
        self.is_due = True

    def guard(self, method: Callable[..., Any]) -> Callable[..., Any]:
        if not self._failures or is_async(method) or is_generator(method):
            self._fail()

        @functools.wraps(method)
        def call(*args: Any, **keywords: Any) -> Any:
            if not any(map(_is_probe, (method, *args, *keywords.values()))):
                self._fail()
            self.is_due = False
            return method(*args, **keywords)

        return call

    def _fail(self) -> NoReturn:
        self._failures += 1
        self.is_due = self._is_probed and self._failures < _MAX_FAILURES
        raise ActorUnavailableError(f"The actor {self._name} has started again from its constructor.")


def _is_probe(function: Any) -> bool:
    """`ping`, or a function for `apply` that only calls it."""
    code = getattr(function, "__code__", None)
    return code is not None and (code.co_name == "ping" or code.co_names == ("ping",))
