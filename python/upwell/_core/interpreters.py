"""`pip`, `uv` and `py_executable`, for whoever submits work with them.

The requirements are locked by a task, whose result the code holds. So every worker, on any machine and after any
failure, reads the same lock, and the submitter does not wait for an index.
"""

from __future__ import annotations

import os
import pickle
import re
from pathlib import Path
from typing import TYPE_CHECKING, Any

from upwell._core import environments, upcalls
from upwell._core.code import Code
from upwell._core.errors import exception_of, is_error, value_of
from upwell._core.objects import put
from upwell._core.process import Attachment, Engine, Environment, Interpreter, Package, Program, attached, process
from upwell._core.recording import exempted, replayed, site_of, unrecorded
from upwell._core.serialization import dumps
from upwell._core.submission import pack
from upwell._native import Failure, Template, digest, scratch_folder
from upwell.exceptions import RuntimeEnvSetupError

if TYPE_CHECKING:
    from upwell._installer.locks import Lock
    from upwell._installer.requirements import Requirements
    from upwell._native import ObjectRef, Session

    Locked = tuple[Lock, ObjectRef[bytes] | None]
    """With the files that it carries."""

_INSTALLERS_VARIABLES = "PIP_", "UV_"
SENT = ("<requirements>",)
"""Marks such a file among the keys of `Submitter.packages`, in place of what is excluded."""
_NOTE = "<lock>"
_RETRIES = 3

_locks: dict[tuple[str, str], Package] = {}
"""By program, and by what was asked for."""


def extend(
    parent: Environment, runtime_env: dict[str, Any], attachment: Attachment, kept: environments.Archives | None = None
) -> Environment:
    """As `environments.extend`, with the rest. Packages that are given take the place of a parent's `py_executable`."""
    environment = environments.extend(parent, runtime_env, attachment, kept)
    installer, command = environments.installer_in(runtime_env), runtime_env.get("py_executable")
    if not (installer or command) or process.engine is not Engine:
        return environment
    timeout_s = (runtime_env.get("config") or {}).get("setup_timeout_seconds", environments.SETUP_TIMEOUT_S)
    interpreter = environment.interpreter or Interpreter()
    interpreter = interpreter._replace(command=command or "", timeout_s=None if timeout_s == -1 else timeout_s)
    if installer:
        requirements = _read(installer, runtime_env, attachment.program)
        plain = environments.keyed(environment._replace(interpreter=None))
        asked = _name_of(requirements, plain)
        if not (interpreter.lock and interpreter.lock.first_digest == asked):
            lock = _lock(asked, requirements, interpreter.timeout_s, plain, attachment)
            interpreter = interpreter._replace(requirements=requirements, lock=lock)
    if interpreter == environment.interpreter:
        return environment
    return environments.keyed(environment._replace(interpreter=interpreter))


def await_lock(attachment: Attachment) -> None:
    """Raises if the program's packages cannot be had."""
    if (interpreter := attachment.program.environment.interpreter) and interpreter.lock:
        read_lock(interpreter.lock.archive, attachment.session)


def read_lock(ref: ObjectRef[Any], session: Session) -> Locked:
    (payload,) = session.get([ref], None)
    if isinstance(found := str(exception_of(payload)) if is_error(payload) else value_of(payload), str):
        raise RuntimeEnvSetupError(found)
    return found[0], found[1]


def own_shelf() -> Path:
    """It has one path on all machines, as an image needs. /tmp may be memory, and an environment may have gigabytes."""
    return Path(scratch_folder("/var/tmp", "environments"))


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
        found = found.replaced(rf"(?<![^\s=]){re.escape(os.path.abspath(folder))}(?=/|$)", requirements.WORKING_DIR)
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


def _lock(
    asked: str, requirements: Requirements, timeout_s: float | None, plain: Environment, attachment: Attachment
) -> Package:
    """Each process that asks has a task of its own. They agree by notes that the program's shard keeps."""
    session, program = attachment
    driver = program.sources.driver if program.sources else session.caller_id
    program = program.changed(environment=plain, group=None, cores=1, is_pinned=False, may_pause=False)

    def submit() -> Package:
        # A detached actor may outlast the notes. What it then locks anew must not pass for the same.
        name = f"{asked}.{(_agree(attachment, driver, asked, drawn := os.urandom(8)) or drawn).hex()}"
        code, tenant = Code(lock_packages), environments.tenant_of(program)
        stored = code.ref(Attachment(session, program))
        template = Template.task(
            "lock_packages", stored, code.fingerprint(), {}, None, tenant, _RETRIES, None, False, 1
        )
        return Package(name, session.submit(template, *pack("", (requirements, timeout_s, driver, name), {})))

    for stale in [key for key in list(_locks) if key[0] != program.job]:
        _locks.pop(stale, None)
    if (key := (program.job, asked)) not in _locks:
        # A replay that has another worker, with nothing cached, must not seem to submit more.
        _locks[key] = exempted(upcalls.apart)(submit) if process.is_worker else submit()
    return _locks[key]


def _agree(attachment: Attachment, driver: str, name: str, offer: bytes | None) -> bytes | None:
    """The first that was offered under this name."""
    notes = attachment.session.offer_source(driver, key := f"{_NOTE}{name}:", offer)
    return None if isinstance(notes, Failure) else dict(notes).get(key)


def lock_packages(*arguments: Any) -> Locked | str:
    """A task. Its result may say why there is no lock."""
    return _make_lock(*arguments)


@exempted
@unrecorded()
def _make_lock(requirements: Requirements, timeout_s: float | None, driver: str, name: str) -> Locked | str:
    from upwell._installer import locks, shelf
    from upwell._installer.requirements import WORKING_DIR
    from upwell._installer.tools import Shell

    def agreed(offer: Lock | None) -> Lock | None:
        note = _agree(attached(), driver, name, offer and pickle.dumps(offer))
        return pickle.loads(note) if note else offer

    own_folder = os.getcwd() if attached().program.environment.working_dir else None
    try:
        requirements = requirements.replaced(re.escape(WORKING_DIR), own_folder or os.getcwd()).unfolded(os.getcwd())
        shelf.sweep(its_shelf := own_shelf())
        with shelf.turn_at(place := its_shelf / digest(dumps(name)).hex()):
            shell = Shell.within(timeout_s, dict(os.environ), os.getcwd())
            while not (first := agreed(None)) or first.carried:
                with shelf.draft_for(place, shell) as draft:
                    lock, files = locks.make(requirements, draft, own_folder, first)
                    if first or agreed(lock) == lock:
                        locks.keep(lock, draft, its_shelf)
                        return lock, put(files) if files else None
            return first, None
    except RuntimeEnvSetupError as error:
        return str(error)
    except (OSError, ValueError) as error:
        return f"The packages of a runtime_env could not be installed: {error}"
