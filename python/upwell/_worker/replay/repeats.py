"""A command, a request or a conversation that was under way at a death may or may not have taken effect.

A death just before the other side acts, and one just after, leave the same log. So it is made again and the driver is
told, unless its step has asked for no retries. See journal/unknown-outcomes.md.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

from upwell._core.process import attached, process, thread
from upwell._core.recording import recall, record, replayed, site_of
from upwell._native import Nondeterminism, Recorder, TaskContext
from upwell._remote.interface import decode
from upwell._worker.replay import markers, notices, open_transactions, outside
from upwell.exceptions import OutcomeUnknownError


def was_begun(site: int) -> bool:
    """Takes the mark that `note_begun` left in an earlier attempt, so ask once for each use of the site."""
    open_transactions.compare_deed(site)
    if past := recall(site_of("begun", site)):
        markers.note_lasting(site, is_logged=True)
    return past is not None


def note_begun(site: int) -> None:
    """A save must follow, ahead of the deed. That takes an output snapshot along if the deed may show
    nondeterminism."""
    markers.refuse_if_forgotten(site)
    markers.note_lasting(site, is_logged=False)
    Nondeterminism.take_for_draw()
    record(site_of("begun", site), None)


def save_ahead(*, is_change: bool) -> bool:
    """Of a request. Returns whether the process has gone on from that save's output snapshot, so that it may have been
    sent."""
    earlier = outside.restores
    outside.save_news(only_reads=not is_change)
    return outside.restores != earlier


def doubt() -> None:
    """It returns only if the work item has no output snapshot in reserve."""
    TaskContext(attached().session).report_doubt()
    outside.save(is_done=False)
    attached().session.flush()  # A save that has nothing to send does not wait for the node.


def turn_to_reserve() -> None:
    """For a replay that has said something else than the log has. If nondeterminism may be why, an output snapshot
    knows better."""
    if Recorder.has_changes_ahead() and (Nondeterminism.take_for_draw() or outside.has_raced()):
        doubt()


def differs(place: int, *parts: object) -> bool:
    """Whether an earlier attempt made another request at this place in the code. Ask once for each."""
    return replayed(site_of("said", place), lambda: site_of(*parts)) != site_of(*parts)


def refuse_second_version() -> None:
    """The same for one that `differs`. If there is no output snapshot the work item fails, since the other side would
    get both."""
    open_transactions.refuse_if_afresh()
    turn_to_reserve()
    if Recorder.has_changes_ahead() and Nondeterminism.take_for_draw():
        notices.refuse("request", reason := "it made another request to a server than before")
        notices.diverge(reason)


def name_of(address: Any) -> str:
    return f"{address[0]}:{address[1]}" if isinstance(address, tuple) else str(address)


def allow(what: str) -> None:
    """Call it ahead of making `what` again. It should hold no secret, so no arguments and no query."""
    if has_no_retries():
        raise OutcomeUnknownError(
            f"{what} was under way when a worker or its machine died, and it is unknown whether that took effect. "
            "It is not made again, since no retries were asked for."
        )
    tell(what)


class AcrossRestore:
    """Swallows the error of a request whose connection a restore from an output snapshot has reset, so that it can be
    made again."""

    def __init__(self, change: str | None, can_repeat: bool) -> None:
        self._change, self._can_repeat, self._restores = change, can_repeat, outside.restores

    def __enter__(self) -> None:
        pass

    def __exit__(self, _kind: object, error: BaseException | None, _trace: object) -> bool:
        if is_repeated := isinstance(error, Exception) and self.is_to_repeat():
            self.repeat()
        return is_repeated

    def is_to_repeat(self) -> bool:
        return self._can_repeat and outside.restores != self._restores

    def repeat(self) -> None:
        self._restores = outside.restores
        if self._change:
            allow(self._change)


def across_restores(request: Callable[[], Any], change: str | None, can_repeat: bool) -> Any:
    while True:
        with AcrossRestore(change, can_repeat):
            return request()


def tell(what: str) -> None:
    text = f"was recovered after a failure, and {what} had been under way. "
    text += "It is made again, so it may take effect twice."
    if not process.is_script:
        option = "max_task_retries" if process.actor else "max_retries"
        text += f" With {option}=0 it raises OutcomeUnknownError instead."
    notices.warn(what, text)


def has_no_retries() -> bool:
    """A call that has been answered must be replayed as it went."""
    if not process.actor:
        return process.task is not None and process.task[2] == 0
    if not (run := thread.run) or run.kind != "call" or run.finished:
        return False
    actors: Any = decode(process.actor.settings.interface).options.get("max_task_retries")
    return bool((actors if run.max_retries is None else run.max_retries) == 0)
