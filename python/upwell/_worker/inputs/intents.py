"""Changes to folders that fail if they are made twice, such as a rename.

The intent is saved before the change, with what was there at the time. A re-run that finds an intent and no outcome can
then tell whether the lost run made the change, or whether an error is one that it would have met too.
"""

from __future__ import annotations

import contextlib
import functools
import os
import pathlib
import threading
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from upwell._native import Recorder
from upwell._process import attached, process, thread
from upwell._recording import recall, record, site_of, unrecorded
from upwell._worker.inputs import crash_notes

_MAX_SAVED_INTENTS = 256
"""For each task or call. A save takes a round trip, which would greatly slow one that changes a whole data set."""

_REMOVERS = "remove", "unlink", "rmdir", "rmtree"
_MOVERS = "rename", "replace", "move"
CLAIMERS = "touch", "open"
"""With `exist_ok=False`, or in mode "x". Others may be racing for the same file."""
_MAKERS = "mkdir", "makedirs", "symlink_to", "hardlink_to", *CLAIMERS
_COPIERS = "symlink", "link", "copytree"
_PATH_KEYWORDS = "path", "name", "src", "dst", "target"


class _Change(NamedTuple):
    removed: Any = None
    made: Any = None


class _Intent(NamedTuple):
    """What the change found."""

    is_possible: bool
    is_into_folder: bool


class _Count(threading.local):
    step: bytes | None = None
    intents = 0
    is_rerun = False


_count = _Count()


@contextlib.contextmanager
def announced(site: int, name: str, act: functools.partial[Any]) -> Iterator[Callable[[], Any]]:
    """What to do in place of `act`, a call of the function of that name. Record its outcome within the block."""
    change = _change_by(name, act)
    instead, is_saved = _announce(site_of(site, "intent"), name, act, change) if change else (act, False)
    try:
        yield instead
    finally:
        if is_saved and name in CLAIMERS:  # The file alone does not show who won the race.
            Recorder.save()


def _announce(site: int, name: str, act: functools.partial[Any], change: _Change) -> tuple[Callable[[], Any], bool]:
    """Also returns whether the intent is a saved one."""
    if past := recall(site):
        intent: _Intent = past[0]
        can_save = _count_intent(intent, is_recalled=True)
        return functools.partial(_resume, name, act, change, intent), can_save and intent.is_possible
    with unrecorded():
        is_possible = os.path.lexists(change.removed) if change.removed else not os.path.lexists(change.made)
        intent = _Intent(is_possible, name == "move" and os.path.isdir(change.made))
    record(site, intent)
    if not _count_intent(intent, is_recalled=False):
        return functools.partial(_act_unannounced, name, act) if _count.is_rerun else act, False
    if is_possible:
        crash_notes.note_change(change.removed or change.made)
        Recorder.save()
    return act, is_possible


def _resume(name: str, act: functools.partial[Any], change: _Change, intent: _Intent) -> Any:
    if not intent.is_possible or not _is_made(change):
        return act()
    if name in CLAIMERS:
        _warn(f"had been about to create {change.made}. It goes on as if it had, though another may have done so.")
    return _finish(name, act, change, intent)


def _change_by(name: str, act: functools.partial[Any]) -> _Change | None:
    keywords = act.keywords
    if name == "touch" and keywords.get("exist_ok", all(act.args[2:])):
        return None
    if keywords.get("exist_ok") or keywords.get("missing_ok") or keywords.get("dirs_exist_ok"):
        return None
    if keywords.get("ignore_errors") or any(key.endswith("dir_fd") for key in keywords):
        return None
    given = (*act.args, *(keywords[key] for key in _PATH_KEYWORDS if key in keywords))
    paths = [each for each in given if isinstance(each, str | bytes | os.PathLike)]
    if paths and name in _REMOVERS:
        return _Change(removed=paths[0])
    if paths and name in _MAKERS:
        return _Change(made=paths[0])
    if len(paths) > 1 and name in _MOVERS + _COPIERS:
        return _Change(paths[0] if name in _MOVERS else None, paths[1])
    return None


def _count_intent(intent: _Intent, *, is_recalled: bool) -> bool:
    """Returns whether it may be saved. The inputs of calls that overlap are saved only together with their order."""
    step = branch.step if (branch := Recorder.branch()) else None
    if step != _count.step:
        _count.step, _count.intents, _count.is_rerun = step, 0, False
    _count.intents += intent.is_possible
    actor = process.actor
    overlaps = bool(actor and (actor.overlap or actor.background))
    _count.is_rerun |= is_recalled or bool(actor and overlaps and actor.recovered)
    return _count.intents <= _MAX_SAVED_INTENTS and not overlaps


def _is_made(change: _Change) -> bool:
    is_gone = not change.removed or not os.path.lexists(change.removed)
    return is_gone and (not change.made or os.path.lexists(change.made))


def _finish(name: str, act: functools.partial[Any], change: _Change, intent: _Intent) -> Any:
    """What the lost run's call returned, or was about to."""
    if name == "open":
        file, mode, *rest = act.args
        return act.func(file, mode.replace("x", "w"), *rest, **act.keywords)
    if name == "copytree":
        return act(dirs_exist_ok=True)
    if intent.is_into_folder:
        return os.path.join(change.made, os.path.basename(os.fspath(change.removed).rstrip(os.sep)))
    if name == "move":
        return change.made
    return type(change.removed)(change.made) if name in _MOVERS and _is_method(act) else None


def _is_method(act: functools.partial[Any]) -> bool:
    return act.func.__module__.startswith(pathlib.__name__)


def _act_unannounced(name: str, act: Callable[[], Any]) -> Any:
    try:
        return act()
    except (FileExistsError, FileNotFoundError) as error:
        _warn(
            f"its call of {name} then raised {error!r}. The lost run may have made that change already. Have it check "
            "first, or pass exist_ok or missing_ok."
        )
        raise


def _warn(what_followed: str) -> None:
    if thread.run:
        warning = f"{thread.label} was recovered after a failure, and {what_followed}"
        attached().session.warn_once(thread.run.driver, f"intents:{thread.label}", warning)
