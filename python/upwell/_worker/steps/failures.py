"""What a worker does about a step that has raised, besides giving its error as the result."""

from __future__ import annotations

import os
import time
from typing import TYPE_CHECKING

from upwell._core import errors, unread
from upwell._core.process import Engine, process
from upwell._core.recording import exempted
from upwell._native import TaskContext
from upwell._worker.effects.processes import process_groups
from upwell._worker.replay import disks, entropy
from upwell.exceptions import RuntimeEnvSetupError

if TYPE_CHECKING:
    from upwell._native import Outgoing, Run, Session

_BURST = 8
"""So many errors of one kind are recorded in a row, since some programs raise as a matter of course..."""
_GAP_S = 60.0
"""...and from then on one in this long."""
_MAX_KINDS = 256
_NAME_BYTES = 6
_HINT = "To run {} again under a debugger: upwell replay {}"
_LACKS_MODULE = 'Install it on node {}, or name it in init(runtime_env=...), under "pip" or "py_modules".'
_IS_RECORDED = os.environ.get("UPWELL_RECORD_FAILURES") != "0"

_paid_until_s: dict[str, float] = {}
_last_names: dict[str, str] = {}


def payload_of(session: Session, run: Run, label: str, error: BaseException) -> Outgoing:
    process_groups.replay_if_member_is_lost(error)
    if process.engine is not Engine or run.finished:  # Local mode has no node to tell.
        return errors.payload_of(label, error)
    cause, traceback = errors.summary(error)
    TaskContext(session).report_error(label, cause, traceback)
    kind = f"{errors.full_name(label)}: {cause}".replace("\n", " ")
    hint = _report(session, run, error, kind, f"{errors.full_name(label)}() raised:\n{traceback}")
    if isinstance(error, ModuleNotFoundError):
        hint = f"{_LACKS_MODULE.format(session.node_id)}\n{hint}"
    return errors.payload_of(label, error, kind, hint)


def cause_of_death(session: Session, run: Run, error: BaseException) -> str:
    """Of an actor whose constructor has raised."""
    if isinstance(error, RuntimeEnvSetupError) and process.actor is None:
        return f"{errors.NO_ENVIRONMENT}: {error}"
    process_groups.replay_if_member_is_lost(error)
    if run.finished or run.replaying:  # An output snapshot in reserve may have what it made the first time.
        TaskContext(session).report_doubt()
        session.flush()
    _, traceback = errors.summary(error)
    hint = _report(session, run, error, unread.CONSTRUCTOR, f"The constructor of {run.label} raised:\n{traceback}")
    return f"{errors.CONSTRUCTOR_RAISED}:\n{traceback}{hint}"


@exempted
def _report(session: Session, run: Run, error: BaseException, kind: str, text: str) -> str:
    """Returns what to tell the user of how to debug it."""
    if disks.is_debugging():
        from upwell._worker.steps import debugger

        debugger.handle_error(run, error)
        return ""
    if not _afford(kind):
        return _HINT.format("an earlier one like it", _last_names[kind]) if kind in _last_names else ""
    hint = ""
    if _IS_RECORDED and not (process.actor and process.actor.keeps_no_history()):
        name = _last_names[kind] = entropy.real_urandom(_NAME_BYTES).hex()
        TaskContext(session).keep_recording(name)
        hint = _HINT.format("it", name)
    session.notify(run.driver, "event", unread.RAISED, f"{kind}\n{text}{hint}".rstrip())
    return hint


def _afford(kind: str) -> bool:
    if len(_paid_until_s) >= _MAX_KINDS:
        _paid_until_s.clear()
        _last_names.clear()
    now_s = time.monotonic()
    paid_until_s = max(_paid_until_s.get(kind, now_s), now_s) + _GAP_S
    if is_affordable := paid_until_s - now_s <= _BURST * _GAP_S:
        _paid_until_s[kind] = paid_until_s
    return is_affordable
