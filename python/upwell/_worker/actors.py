"""The actor that a worker has become."""

from __future__ import annotations

import functools
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from upwell._interface import BUILT_IN_METHODS, ActorSettings
from upwell._native import ObjectRef, Restore, Run
from upwell._worker import checkpoints, randomness

if TYPE_CHECKING:
    from upwell._native import Incoming, Outgoing
    from upwell._worker.library import Loaded


class HostedActor:
    settings: ActorSettings
    _instance: Any

    def __init__(self, order: Run | Restore, code: ObjectRef[Any], loaded: Loaded) -> None:
        assert order.actor_id is not None
        self.id = order.actor_id
        self.cls = loaded.target
        self.resources = order.resources
        self.recovered = isinstance(order, Restore) or order.replaying or order.finished
        self._driver = order.driver
        self._code = code
        self._loaded = loaded
        self._warned = False

    def construct(self, settings: ActorSettings, /, *args: Any, **kwargs: Any) -> None:
        self.settings = settings
        # An actor without a checkpoint is replayed from here, and must draw the same numbers again.
        randomness.seed(self._loaded.attachment.program.job.encode() + self.id)
        self._instance = self._loaded.target(*args, **kwargs)

    def method(self, name: str) -> Callable[..., Any]:
        if name in BUILT_IN_METHODS and not hasattr(self._loaded.target, name):
            return functools.partial(BUILT_IN_METHODS[name], self._instance)
        method: Callable[..., Any] = getattr(self._instance, name)
        return method

    def save(self) -> Outgoing | None:
        cls = self._loaded.target
        try:
            state = self._instance.__upwell_save__() if hasattr(cls, "__upwell_save__") else self._instance
            return checkpoints.save((self.settings, state, randomness.save()), self._code, self._loaded.classes)
        except Exception as error:
            if not self._warned:
                self._warned = True
                warning = (
                    f"The actor {cls.__name__} cannot be checkpointed ({error}), so all its calls are kept, and would "
                    "be run again to recover it. Give it __upwell_save__ and __upwell_restore__ methods."
                )
                self._loaded.attachment.session.notify(self._driver, "warning", cls.__name__, warning)
            return None

    def restore(self, checkpoint: Incoming) -> None:
        cls = self._loaded.target
        self.settings, state, generators = checkpoints.load(checkpoint, self._loaded.classes)
        if hasattr(cls, "__upwell_restore__"):
            self._instance = cls.__new__(cls)
            self._instance.__upwell_restore__(state)
        else:
            self._instance = state
        randomness.restore(generators)  # Last, since restoring the rest may draw from them.
