"""Functions that run as tasks."""

from __future__ import annotations

import sys
from collections.abc import Callable, Iterable
from typing import Any, NoReturn

from upwell._core import environments, interpreters
from upwell._core.code import Code, name_of
from upwell._core.process import Attachment, process, thread
from upwell._core.sources import storing
from upwell._core.submission import Remote, has_handles, needs_handles, pack, submit_many
from upwell._native import Template, pickle_simple
from upwell._remote import extras, option_parsing, placement
from upwell._remote.signature import Signature, parameters_of

_task_launch_hook: Callable[..., None] | None = None


class RemoteFunction(Remote):
    """What `@remote` makes of a function."""

    # The template, with the program's token and the revision of its sources.
    _prepared: tuple[str, int, Template] | None = None

    def __init__(self, code: Code, options: option_parsing.Options, signature: Signature | None = None) -> None:
        function = code.target
        self.__name__ = name_of(function)
        self.__doc__ = function.__doc__
        if signature is None and extras.is_async(function):
            raise ValueError(f"'async def' should not be used for remote tasks: call asyncio.run() in {self.__name__}.")
        self._returns = extras.returns_of(options, extras.is_generator(function))
        self._code = code
        self._options = options
        self._signature = signature or Signature(self.__name__, parameters_of(function))

    def remote(self, /, *args: Any, **kwargs: Any) -> Any:
        """Submits a task, and returns its ref (a list of them, or None, if `num_returns` says so) once it is saved.

        Arguments are snapshotted now. One that is a ref is replaced by its value; refs inside others stay refs.
        """
        if kwargs or len(args) not in self._signature.counts:
            self._signature.check(args, kwargs)
        attachment = thread.attachment if process.is_worker and not process.script else None
        if attachment is None or sys.path != storing.workers_path:
            attachment = storing.attached_for_new_job()
        prepared = self._prepared
        if prepared is None or prepared[0] != attachment.program.token or prepared[1] != storing.revision:
            prepared = self._prepare(attachment)
        # Were such a task run anew for a little nondeterminism in its arguments, its calls would be applied twice.
        is_like_a_call = process.is_worker and self._code.reaches_actors
        if not kwargs and (simple := pickle_simple(args)):
            return attachment.session.submit(prepared[2], simple, [], is_like_a_call)
        payload, needs = pack(self.__name__, args, kwargs)
        is_like_a_call = is_like_a_call or (process.is_worker and (has_handles(payload) or needs_handles(needs)))
        return attachment.session.submit(prepared[2], payload, needs, is_like_a_call)

    def remote_many(self, /, *iterables: Iterable[Any], **kwargs: Any) -> list[Any]:
        """Like `map(f.remote, *iterables)`, with one wait for the log. Every call gets the same `kwargs`."""
        return submit_many(self.remote, iterables, kwargs)

    def options(self, **options: Any) -> RemoteFunction:
        """The same function with some of the options of `@remote` changed."""
        return RemoteFunction(self._code, option_parsing.TASK.merge(self._options, options), self._signature)

    @property
    def _function(self) -> Any:
        """The plain function, under the name by which Ray's users reach it in their tests."""
        return self._code.target

    @property
    def _function_name(self) -> str:
        return f"{getattr(self._function, '__module__', '')}.{self.__name__}"

    @property
    def _default_options(self) -> option_parsing.Options:
        return dict(self._options)

    def _prepare(self, attachment: Attachment) -> tuple[str, int, Template]:
        options, revision = self._options, storing.revision
        placed = placement.place_task(self.__name__, options, attachment)
        if _task_launch_hook:
            placement.tell_launch_hook(_task_launch_hook, self._code.target, placed)
        template = process.engine.Template.task(
            options.get("name") or self.__name__,
            self._code.ref(placed.attachment),
            self._code.fingerprint_in(placed.attachment),
            placed.resources,
            placed.constraints,
            environments.tenant_of(placed.attachment.program, keeps_gpus=extras.keeps_gpu_worker(options)),
            options.get("max_retries", option_parsing.DEFAULT_RETRIES),
            options.get("on_divergence", attachment.program.on_divergence),
            options.get("deterministic", False),
            self._returns,
        )
        template = extras.for_task(template, options, extras.is_generator(self._code.target))
        prepared = attachment.program.token, revision, template
        if interpreters.is_final(placed.attachment.program):
            self._prepared = prepared
        return prepared

    def __call__(self, /, *args: Any, **kwargs: Any) -> NoReturn:
        name = self.__name__
        raise TypeError(f"Remote functions cannot be called directly. Instead of '{name}()', try '{name}.remote()'.")

    def __getstate__(self) -> dict[str, Any]:
        return {name: value for name, value in vars(self).copy().items() if name != "_prepared"}

    def __repr__(self) -> str:
        return f"RemoteFunction({self.__name__})"
