"""Gives a node the Python that a `runtime_env` asks for, and keeps that while a worker runs in it."""

from __future__ import annotations

import fcntl
import os
import site
import sys
import time
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

import upwell
from upwell._core import procfs
from upwell._core.directories import planters
from upwell._core.errors import value_of
from upwell._core.high_descriptors import out_of_the_way
from upwell._core.interpreters import read_lock
from upwell._core.lock_task import own_shelf
from upwell._core.process import Attachment, Program, process, thread
from upwell._core.recording import exempted, unrecorded
from upwell._installer import late_path
from upwell._native import Capturer, Recorder, TaskContext, adopt, make_private_folder
from upwell._worker.startup.fork_server import Start, expand
from upwell.exceptions import RuntimeEnvSetupError

if TYPE_CHECKING:
    from upwell._core.lock_task import Locked
    from upwell._native import Session

_FOLDER, _PREFIX = "UPWELL_ENVIRONMENT", "UPWELL_PYTHON_PREFIX"
"""A scout tells the workers where it has put their packages, and where their `py_executable` had its Python."""
_UNSEEN = (
    "The py_executable {!r} has packages of its own, and sees none of those that `pip` or `uv` names. To run with "
    "those, start it as `python`."
)
_RETRY_S = 2.0
_FAILURE_LIFETIME_S = 5.0
"""So long the tasks that follow one whose installation has failed are given its error."""

_failure: tuple[float, str] | None = None


class Wanted(NamedTuple):
    """As plain data, which an image's header can hold."""

    lock: bytes | None
    """Its ID."""
    command: str
    timeout_s: float | None
    env_vars: dict[str, str]
    directory: str
    directory_owners: tuple[int, ...]
    folder: str | None = None
    """Where an image has had the environment."""
    prefix: str | None = None
    """That of the image's Python."""


class _Held:
    """The environment that this worker runs in."""

    def __init__(self, wanted: Wanted) -> None:
        self.wanted = wanted
        self._descriptors: list[int] = []
        self.after_snapshot(is_restored=True)

    def before_snapshot(self) -> list[int]:
        return self._descriptors

    def after_snapshot(self, *, is_restored: bool) -> None:
        if is_restored and self.wanted.folder:
            while self._descriptors:
                os.close(self._descriptors.pop())
            with out_of_the_way():
                self._descriptors.append(os.open(self.wanted.folder, os.O_RDONLY))
            fcntl.flock(self._descriptors[0], fcntl.LOCK_SH)
            os.utime(self.wanted.folder)


held: _Held | None = None


@exempted
@unrecorded()
def scout(attachment: Attachment) -> Start:
    """Returns how the fork server is to be started. Work that is being recovered waits rather than fail."""
    global _failure
    session, program = attachment
    if _failure and time.monotonic() < _failure[0]:
        raise RuntimeEnvSetupError(_failure[1])
    wanted, run = _wanted(program), thread.run
    is_recovering = run is None or run.replaying or run.finished or run.is_rerun
    Recorder.note_unrecorded()  # So it is not evicted.
    TaskContext(session).report_preparing()
    try:
        lock = _lock_of(wanted, session)
    except RuntimeEnvSetupError as error:
        _failure = float("inf"), str(error)
        raise
    while True:
        try:
            start, path = _prepare(wanted, lock, session)
        except RuntimeEnvSetupError as error:
            text = f"On node {session.node_id}: {error}"
        else:
            if lock and program.sources and not any(it.startswith(f"{start.variables[_FOLDER]}/") for it in path):
                session.warn_once(program.sources.driver, f"unseen:{wanted.command}", _UNSEEN.format(wanted.command))
            return start
        if program.sources and (is_recovering or program.mark):  # A job's script may have no caller to raise it in.
            waits = "Work that is being recovered waits for its runtime_env, which is tried again. " * is_recovering
            session.warn_once(program.sources.driver, f"environment:{session.node_id}:{is_recovering}", waits + text)
        if not is_recovering:
            _failure = time.monotonic() + _FAILURE_LIFETIME_S, text
            raise RuntimeEnvSetupError(text)
        Capturer(session).report_unfit()
        time.sleep(_RETRY_S)


@exempted
@unrecorded()
def enter(attachment: Attachment, *, is_own_python: bool) -> bool:
    """For any worker but a scout. Returns whether the environment is still there."""
    global held
    wanted = _wanted(attachment.program)
    lock = _lock_of(wanted, attachment.session)  # A recording of a failure then has it too.
    if not is_own_python:  # `upwell replay` has one process.
        _, path = _prepare(wanted, lock, attachment.session)
        first, *rest = [it for it in path if it not in sys.path] or [sys.prefix]
        sys.path[:0] = first, *rest
        site.addsitedir(first)
        return True
    # No other process would find a prefix that the command makes anew each time.
    if os.environ.pop(_PREFIX, sys.prefix) != sys.prefix:
        os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "off"
    try:
        held = _Held(wanted._replace(folder=os.environ.pop(_FOLDER, None), prefix=sys.prefix))
    except FileNotFoundError:
        return False
    process.snapshot_hooks.append(held)
    return True


def lacks(wanted: Wanted, session: Session) -> list[str]:
    """For an image, once this node has tried to make its Python."""
    try:
        start, _ = _prepare(wanted, _lock_of(wanted, session), session)
    except RuntimeEnvSetupError as error:
        return [f"its runtime_env ({error})"]
    is_same = start.variables.get(_PREFIX, wanted.prefix) == wanted.prefix
    return [] if is_same else [f"the Python in {wanted.prefix}"]


def installed_files() -> list[str]:
    """Those that this process has mapped or open, and that another node would install before it restored an image."""
    if not (held and (folder := held.wanted.folder)):
        return []
    paths = {region.name for region in procfs.regions(f"{folder}/")}
    return sorted(it for it in paths if it.startswith(f"{folder}/"))


@exempted
@unrecorded()
def with_packages_first(path: list[str], own: list[str]) -> list[str]:
    """The node's `PYTHONPATH` goes behind them, and so does any folder that its callers have installed packages in."""
    folder = held and held.wanted.folder
    end = next((place + 1 for place, it in enumerate(path) if folder and it.startswith(f"{folder}/")), 0)
    late = os.environ.get(late_path.VARIABLE, "").split(os.pathsep) if end else []

    def is_late(entry: str) -> bool:
        return entry in late or (entry not in own and any(Path(entry).glob("*.dist-info")))

    hidden = [it for it in path[: max(0, end - 1)] if is_late(it)]
    return [*(it for it in path[:end] if it not in hidden), *hidden, *path[end:]]


def _nodes_path() -> list[str]:
    """Less what stands in for Ray."""
    entries = map(os.path.abspath, filter(None, os.environ.get("PYTHONPATH", "").split(os.pathsep)))
    return [it for it in entries if not Path(it).is_relative_to(upwell.__path__[0])]


def _wanted(program: Program) -> Wanted:
    environment = program.environment
    assert environment.interpreter
    _, lock, command, timeout_s = environment.interpreter
    return Wanted(
        lock and lock.archive._id, command, timeout_s, environment.env_vars, os.getcwd(), program.directory_owners
    )


def _lock_of(wanted: Wanted, session: Session) -> Locked | None:
    return read_lock(adopt(wanted.lock), session) if wanted.lock else None


def _prepare(wanted: Wanted, locked: Locked | None, session: Session) -> tuple[Start, list[str]]:
    """Also returns that Python's search path."""
    from upwell._installer import commands, drafts, locks, shelf  # Only scouts need them.
    from upwell._installer.tools import Shell

    is_safe = os.path.isdir(wanted.directory) and planters(wanted.directory) <= {os.geteuid(), *wanted.directory_owners}
    variables, directory = expand(wanted.env_vars), wanted.directory if is_safe else "/"
    shell = Shell.within(wanted.timeout_s, os.environ | variables, directory)
    start, path = Start(variables), []
    if locked:
        lock, files = locked
        try:
            folder = Path(wanted.folder) if wanted.folder else lock.folder_in(own_shelf())
            make_private_folder(str(folder.parent))
            locks.install(lock, folder, shell, lambda: value_of(*session.get([files] if files else [], None)))
            shelf.sweep(folder.parent)
        except OSError as error:
            raise RuntimeEnvSetupError(f"{drafts.FAILURE}: {error}") from error
        search_path = os.pathsep.join([f"{folder}/bin", shell.variables.get("PATH", os.defpath)])
        variables |= {_FOLDER: str(folder), "VIRTUAL_ENV": str(folder), "PATH": search_path}
        variables[late_path.VARIABLE] = os.pathsep.join(_nodes_path())
        start, path = Start(variables, [f"{folder}/bin/python", "-u"]), [str(drafts.packages_folder(folder))]
    if wanted.command:
        # `uv run` takes no `-u`, and would look for its project beside our script.
        variables = {"PYTHONUNBUFFERED": "1", "UV_PROJECT": os.environ.get("UV_PROJECT", ".")} | variables
        python = commands.probe(wanted.command, shell._replace(variables=os.environ | variables), upwell.__version__)
        variables[_PREFIX], path = python.prefix, python.path
        start = Start(variables, python.words, directory, python.has_engine)
    return start, path
