"""How an actor is called."""

from __future__ import annotations

import copy
import functools
import threading
from collections.abc import Callable, Iterable
from typing import Any, NoReturn

from upwell._core.generators import ObjectRefGenerator
from upwell._core.process import attached, process, thread
from upwell._core.sources import storing, writes
from upwell._core.submission import Remote, pack, submit_many
from upwell._core.weak import WeakRef, strong
from upwell._native import ObjectRef, Template, pickle_simple
from upwell._remote import extras, option_parsing
from upwell._remote.interface import Method
from upwell.exceptions import PendingCallsLimitExceeded


class ActorMethod(Remote):
    """One method of one actor. It does not refer to the handle that caches it, so a dropped handle goes at once."""

    __module__ = "upwell.actor"

    def __init__(
        self,
        actor: ObjectRef[Any] | WeakRef,
        name: str,
        method: Method,
        actor_options: option_parsing.Options,
        deterministic: bool,
    ) -> None:
        self._actor = actor
        self._name = name
        self._method = method
        self._actor_options = actor_options
        self._deterministic = deterministic

    @functools.cached_property
    def _template(self) -> Template | None:
        """A template holds its actor, so none is kept for a handle that must not."""
        return None if isinstance(self._actor, WeakRef) else self._make_template()

    @classmethod
    def before_next_call(cls, hook: Callable[[bytes], bool]) -> None:
        """Of any method, until the hook returns True for an actor's ID. It costs other processes' calls nothing."""

        def call_hook(self: ActorMethod) -> Any:
            if hook(self._actor._id):
                cls._template = _TEMPLATE  # type: ignore[method-assign]
            return _TEMPLATE.__get__(self, cls)

        cls._template = property(call_hook)  # type: ignore[assignment]

    def _make_template(self) -> Template:
        _, options, is_generator = self._method
        template = process.engine.Template.call(
            self._name, strong(self._actor), self._deterministic, extras.returns_of(options, is_generator)
        )
        is_plain = not (options or is_generator or self._actor_options)
        return template if is_plain else extras.for_call(template, options, self._actor_options, is_generator)

    def remote(self, /, *args: Any, **kwargs: Any) -> Any:
        """As for a task. One caller's calls to one actor take effect exactly once, in the order submitted."""
        if kwargs or len(args) not in self._method.signature.counts:
            self._method.signature.check(args, kwargs)
        simple = not kwargs and pickle_simple(args)
        payload, needs = (simple, []) if simple else pack(self._name, args, kwargs)
        if writes.named:
            storing.note_writes_of_commands()
        return (thread.attachment or attached()).session.submit(self._template or self._make_template(), payload, needs)

    def remote_many(self, /, *iterables: Iterable[Any], **kwargs: Any) -> list[Any]:
        """Like `map(method.remote, *iterables)`, with one wait for the log. Every call gets the same `kwargs`."""
        return submit_many(self.remote, iterables, kwargs)

    def options(self, **options: Any) -> ActorMethod:
        """The same method with another `num_returns`, `concurrency_group`, `max_task_retries` or `retry_exceptions`."""
        changed = copy.copy(self)
        merged = extras.portable(option_parsing.METHOD.merge(self._method.options, options))
        changed._method = self._method._replace(options=merged)
        return changed

    def __call__(self, /, *args: Any, **kwargs: Any) -> NoReturn:
        name = self._name
        raise TypeError(f"Actor methods cannot be called directly. Instead of '{name}()', try '{name}.remote()'.")

    def __getstate__(self) -> dict[str, Any]:
        return {name: value for name, value in vars(self).copy().items() if name != "_template"}


class PendingCalls:
    """The unfinished calls that were made through one handle, for `max_pending_calls`."""

    def __init__(self, limit: int) -> None:
        self._limit = limit
        self._refs: list[ObjectRef[Any]] = []
        self._lock = threading.Lock()

    def admit(self, name: str, submit: Callable[[], Any]) -> Any:
        with self._lock:
            if len(self._refs) >= self._limit:
                _, self._refs = attached().session.wait(self._refs, len(self._refs), 0)
            if len(self._refs) >= self._limit:
                raise PendingCallsLimitExceeded(
                    f"{name} was not submitted, because max_pending_calls={self._limit} calls are unfinished."
                )
            made = submit()
            ref = made.completed() if isinstance(made, ObjectRefGenerator) else made
            self._refs += ref[:1] if isinstance(ref, list) else filter(None, [ref])
            return made

    def __reduce__(self) -> tuple[Any, ...]:
        return PendingCalls, (self._limit,)


class LimitedMethod(ActorMethod):
    def __init__(self, pending: PendingCalls, *parts: Any) -> None:
        super().__init__(*parts)
        self._pending = pending

    def remote(self, /, *args: Any, **kwargs: Any) -> Any:
        return self._pending.admit(self._name, functools.partial(super().remote, *args, **kwargs))


_TEMPLATE = vars(ActorMethod)["_template"]
