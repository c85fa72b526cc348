"""`pip`, `uv` and `py_executable`, for whoever submits work with them.

The requirements are locked by a task, whose result the code holds. So every worker, on any machine and after any
failure, reads the same lock, and the submitter does not wait for an index.
"""

from __future__ import annotations

import functools
import os
import pickle
import time
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar

from upwell._core import environments, lock_task, upcalls
from upwell._core.code import Code
from upwell._core.errors import exception_of, is_error, value_of
from upwell._core.process import Attachment, Engine, Environment, Interpreter, Package, Program, attached, process
from upwell._core.recording import exempted, replayed, site_of, unrecorded
from upwell._core.serialization import dumps
from upwell._core.submission import pack
from upwell._native import Template, digest
from upwell.exceptions import RuntimeEnvSetupError

if TYPE_CHECKING:
    from upwell._core.lock_task import Locked
    from upwell._installer.requirements import Requirements
    from upwell._native import ObjectRef, Session

T = TypeVar("T")

_INSTALLERS_VARIABLES = "PIP_", "UV_"
SENT = ("<requirements>",)
"""Marks such a file among the keys of `Submitter.packages`, in place of what is excluded."""
_RETRIES = 3
_RETRY_GAP_S = 5.0

_attempts: dict[tuple[str, str], _Attempts] = {}
"""By program, and by what was asked for."""
_needs: dict[str, list[str]] = {}
"""Of each wheel, by its digest."""


def extend(
    parent: Environment, runtime_env: dict[str, Any], attachment: Attachment, kept: environments.Archives | None = None
) -> Environment:
    """As `environments.extend`, with the rest. Packages that are given take the place of a parent's `py_executable`."""
    environment = environments.extend(parent, runtime_env, attachment, kept)
    if process.engine is not Engine:
        return environment
    environment = _with_interpreter(environment, runtime_env, attachment)
    interpreter, attempts = environment.interpreter, _attempts_for(environment, attachment.program)
    if not (interpreter and attempts) or (lock := attempts.latest()) is attempts.first:
        return environment
    return environments.keyed(environment._replace(interpreter=interpreter._replace(lock=lock)), lock.digest)


def is_final(program: Program) -> bool:
    """Whether later work may be given the same environment. Until its lock is made, that may yet be replaced."""
    interpreter, attempts = program.environment.interpreter, _attempts_for(program.environment, program)
    return not (attempts and interpreter and interpreter.lock) or attempts.has_made(interpreter.lock)


def _attempts_for(environment: Environment, program: Program) -> _Attempts | None:
    """A worker has none for the lock that it has inherited."""
    lock = environment.interpreter and environment.interpreter.lock
    return _attempts.get((program.job, lock.first_digest)) if lock else None


def _with_interpreter(environment: Environment, runtime_env: dict[str, Any], attachment: Attachment) -> Environment:
    installer, command = environments.installer_in(runtime_env), runtime_env.get("py_executable")
    interpreter, job = environment.interpreter or Interpreter(), attachment.program.job
    has_own_packages = not installer and (command or interpreter.command)
    needs = () if has_own_packages else _needs_of_wheels(runtime_env, environment, attachment.session)
    if not (installer or command or needs):
        return environment
    timeout_s = (runtime_env.get("config") or {}).get("setup_timeout_seconds", environments.SETUP_TIMEOUT_S)
    interpreter = interpreter._replace(command=command or "", timeout_s=None if timeout_s == -1 else timeout_s)
    if installer or needs:
        from upwell._installer.requirements import Requirements  # Its imports are slow, and few programs need them.

        given = _read(installer, runtime_env, attachment.program) if installer else interpreter.requirements
        given = given or Requirements("pip", ())
        requirements = given._replace(lines=(*given.lines, *(it for it in needs if it not in given.lines)))
        plain = environments.keyed(environment._replace(interpreter=None))
        asked = _name_of(requirements, plain)
        if not (interpreter.lock and interpreter.lock.first_digest == asked):
            for stale in [key for key in list(_attempts) if key[0] != job]:
                _attempts.pop(stale, None)
            if (job, asked) not in _attempts:
                begin = functools.partial(_Attempts, asked, requirements, interpreter.timeout_s, plain, attachment)
                _attempts[job, asked] = _apart(begin)
            interpreter = interpreter._replace(requirements=requirements, lock=_attempts[job, asked].first)
    if interpreter == environment.interpreter:
        return environment
    return environments.keyed(environment._replace(interpreter=interpreter))


def _needs_of_wheels(runtime_env: dict[str, Any], environment: Environment, session: Session) -> tuple[str, ...]:
    """Of those among the `py_modules` that it names."""
    named = list(zip(runtime_env.get("py_modules") or (), environment.modules, strict=False))
    if not (wheels := [package for source, package in named if str(source).endswith(".whl")]):
        return ()
    from upwell._installer.requirements import needs_of_wheel, unmet

    for wheel in (it for it in wheels if it.first_digest not in _needs):
        (payload,) = _apart(functools.partial(session.get, [wheel.archive], None))
        data = value_of(payload)  # A worker reports what is wrong with one that is gone or damaged.
        _needs[wheel.first_digest] = needs_of_wheel(data) if isinstance(data, bytes) and data[:2] == b"PK" else []
    modules = (Path(getattr(source, "__name__", source)) for source, _ in named)
    return unmet((need for wheel in wheels for need in _needs[wheel.first_digest]), modules)


def await_lock(attachment: Attachment) -> None:
    """Raises if the program's packages cannot be had."""
    if (interpreter := attachment.program.environment.interpreter) and interpreter.lock:
        read_lock(interpreter.lock.archive, attachment.session)


def read_lock(ref: ObjectRef[Any], session: Session) -> Locked:
    (payload,) = session.get([ref], None)
    if isinstance(found := str(exception_of(payload)) if is_error(payload) else value_of(payload), str):
        raise RuntimeEnvSetupError(found)
    return found[0], found[1]


def _read(installer: str, runtime_env: dict[str, Any], program: Program) -> Requirements:
    from upwell._installer import requirements  # Its imports are slow, and few programs need them.

    given = requirements.parse(installer, runtime_env[installer])
    file = requirements.file_in(runtime_env[installer])

    @unrecorded()
    def unfolded() -> Requirements | str:
        if file and (sent := _as_submitted(os.path.expanduser(file), program)):
            return given._replace(lines=sent.lines, constraints=(*sent.constraints, *given.constraints))
        if file and "$" not in file and not os.path.isfile(os.path.expanduser(file)):
            return f"runtime_env[{installer!r}] names {os.path.abspath(file)}, which is not a valid file."
        return given.unfolded(os.getcwd())

    if isinstance(found := replayed(site_of("requirements", given), unfolded), str):
        raise ValueError(found)
    if folder := runtime_env.get("working_dir"):  # What lies in that is sent with it.
        found = found.within(os.path.abspath(folder))
    return found


def _as_submitted(file: str, program: Program) -> Requirements | None:
    """If `upwell submit` has sent this file, and the script has not written it since."""
    here = os.path.abspath(file)
    path = os.path.abspath(os.path.join(program.directory, file)) if process.stray_directory == os.getcwd() else here
    package = program.submitter and program.submitter.packages.get((path, False, SENT))
    if not package or (process.script and process.script.has_written(here)):
        return None
    sent: Requirements = pickle.loads(value_of(*attached().session.get([package.archive], None)))
    return sent


def _name_of(requirements: Requirements, environment: Environment) -> str:
    settings = sorted(it for it in environment.env_vars.items() if it[0].startswith(_INSTALLERS_VARIABLES))
    folder = environment.working_dir and environment.working_dir.first_digest
    return digest(dumps(repr((requirements, settings, folder)))).hex()


class _Attempts:
    """At one lock. An index may be down for a while, so a failure stands only for the work that has waited for it."""

    def __init__(
        self,
        asked: str,
        requirements: Requirements,
        timeout_s: float | None,
        plain: Environment,
        attachment: Attachment,
    ) -> None:
        session, program = attachment
        driver = program.sources.driver if program.sources else session.caller_id
        program = program.changed(environment=plain, group=None, cores=1, is_pinned=False, may_pause=False)
        # A detached actor may outlast the notes. What it then locks anew must not pass for the same.
        name = f"{asked}.{(lock_task.agree(attachment, driver, asked, drawn := os.urandom(8)) or drawn).hex()}"
        self._attachment, self._arguments = Attachment(session, program), (requirements, timeout_s, driver, name)
        self._name, self._count, self._is_made = name, 0, False
        self.first = self._latest = self._submit()

    def latest(self) -> Package:
        if not self._is_made:
            _apart(self._renew)
        return self._latest

    def has_made(self, lock: Package) -> bool:
        return self._is_made and lock is self._latest

    def _submit(self) -> Package:
        code, tenant = Code(lock_packages), environments.tenant_of(self._attachment.program)
        stored = code.ref(self._attachment)
        template = Template.task(
            "lock_packages", stored, code.fingerprint(), {}, None, tenant, _RETRIES, None, False, 1
        )
        ref = self._attachment.session.submit(template, *pack("", self._arguments, {}))
        name = f"{self._name}.{self._count}" if self._count else self._name
        self._count, self._next_s = self._count + 1, time.monotonic() + _RETRY_GAP_S
        return Package(name, ref)

    def _renew(self) -> None:
        session, latest = self._attachment.session, self._latest
        if not session.wait([latest.archive], 1, 0)[0]:
            return
        try:
            read_lock(latest.archive, session)
            self._latest, self._is_made = latest, True
        except RuntimeEnvSetupError:
            if time.monotonic() >= self._next_s:
                self._latest = self._submit()


def _apart(work: Callable[[], T]) -> T:
    """A replay that has another worker, with nothing cached, must not seem to submit more."""
    return exempted(upcalls.apart)(work) if process.is_worker else work()


def lock_packages(*arguments: Any) -> Locked | str:
    """A task. Its result may say why there is no lock."""
    return lock_task.make_lock(*arguments)
