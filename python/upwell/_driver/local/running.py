"""Runs one step."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

from upwell._core.process import Attachment, thread
from upwell._driver.local.steps import Step, current
from upwell._worker.steps.task_context import TaskRun


class TaskContext:
    """Belongs to the step that made it."""

    def __init__(self, _session: object) -> None:
        self._step: Any = current.get()

    def is_cancelled(self) -> bool:
        return bool(self._step.is_cancelled)

    def take_saved_items(self, _step: bytes) -> list[Any]:
        return []

    def yield_item(self, index: int, item: Any, _so_far: object) -> None:
        if item is not None:
            self._step.add_item(index, item)

    def receipt(self, _step: bytes, _index: int) -> Any:
        """Something that is ready, since a generator here is never held back."""
        return self._step.template.match_key


def enter(step: Step, attachment: Attachment) -> None:
    current.set(step)
    thread.run, thread.label, thread.attachment = step, step.template.label, attachment  # type: ignore[assignment]


async def perform(step: Step, attachment: Attachment, find: Callable[[], Any], *, is_async: bool = False) -> None:
    if step.ended.done():
        return
    enter(step, attachment)
    run: Any = step
    opened = step.template.label, step.template.returns, step.args, [need.result() for need in step.needs]
    results, _ = await TaskRun(attachment.session, run, opened, is_async=is_async).perform(find)
    step.finish(results)
