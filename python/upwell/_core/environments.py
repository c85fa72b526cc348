"""`runtime_env`: variables, a working directory and modules, which travel with code and are inherited with it."""

from __future__ import annotations

import os
import shlex
import sys
import zlib
from collections.abc import Callable
from pathlib import Path
from types import ModuleType
from typing import Any

from upwell._core import upcalls
from upwell._core.errors import value_of
from upwell._core.process import Attachment, Environment, Package, Program, process
from upwell._core.recording import recall, record, replayed, site_of
from upwell._core.serialization import dumps
from upwell._native import Recorder, digest

_SUPPORTED = ("env_vars", "working_dir", "py_modules", "excludes", "config", "pip", "uv", "py_executable")
SETUP_TIMEOUT_S = 600

SourceOf = Callable[[str], bytes | None]
Archives = dict[tuple[str, bool], bytes]
"""By path, and whether that is a module."""

uploaded: dict[tuple[Any, ...], Package] = {}
"""By program, path and kind."""
_modules: dict[str, dict[str, int]] = {}
"""Of each archive of a driver or a script, by its digest: the checksum of each Python file, by its name there."""


def check(keyword: str, runtime_env: Any) -> None:
    if not isinstance(runtime_env, dict):
        raise TypeError(f"The type of keyword '{keyword}' must be dict, but received type {type(runtime_env)}.")
    given = {key: value for key, value in runtime_env.items() if value is not None}
    if lacking := [str(key) for key, value in given.items() if value and key not in _SUPPORTED]:
        raise NotImplementedError(f"Upwell does not support {', '.join(lacking)} in runtime_env.")
    variables = given.get("env_vars", {})
    if not isinstance(variables, dict) or not all(isinstance(text, str) for pair in variables.items() for text in pair):
        raise TypeError(f"runtime_env['env_vars'] must be of type Dict[str, str], and {variables!r} is not.")
    if not isinstance(given.get("working_dir", ""), str | os.PathLike):
        raise TypeError(f"`working_dir` must be a string, got {type(given['working_dir'])}.")
    for key, kinds in ("py_modules", (str, os.PathLike, ModuleType)), ("excludes", (str,)):
        entries = given.get(key, [])
        if not isinstance(entries, list) or not all(isinstance(entry, kinds) for entry in entries):
            raise TypeError(f"`{key}` must be a list of strings, got {entries!r}.")
    if not isinstance(command := given.get("py_executable", ""), str) or command.isspace():
        raise TypeError(f"`py_executable` must be a command, as a string, got {command!r}.")
    try:
        shlex.split(command)
    except ValueError as error:
        raise ValueError(f"`py_executable` must be a command, got {command!r}: {error}.") from None
    if not isinstance(config := given.get("config", {}), dict):
        raise TypeError(f"runtime_env['config'] must be a dict, got {config!r}.")
    timeout_s = config.get("setup_timeout_seconds", SETUP_TIMEOUT_S)
    if not isinstance(timeout_s, int | float) or not (timeout_s > 0 or timeout_s == -1):
        raise ValueError(f"setup_timeout_seconds must be a number above 0, or -1 for no limit, got {timeout_s!r}.")
    if given.get("pip") and given.get("uv"):
        raise ValueError("A runtime_env may have `pip` or `uv`, but not both.")
    if installer := installer_in(given):
        from upwell._installer import requirements  # Its imports are slow, and few programs need them.

        requirements.parse(installer, given[installer])


def installer_in(runtime_env: dict[str, Any]) -> str | None:
    return "pip" if runtime_env.get("pip") else "uv" if runtime_env.get("uv") else None


def with_requirements_read(runtime_env: dict[str, Any]) -> dict[str, Any]:
    """A driver reads a file as it is named, since a task that goes on to use these options may not have that."""
    if process.is_worker or not (installer := installer_in(runtime_env)):
        return runtime_env
    from upwell._installer import requirements

    if (file := requirements.file_in(runtime_env[installer])) and not os.path.isfile(os.path.expanduser(file)):
        return runtime_env  # It may yet be written.
    read = requirements.parse(installer, runtime_env[installer]).unfolded(os.getcwd())
    return runtime_env | {installer: read.describe()}


def with_full_paths(runtime_env: dict[str, Any]) -> dict[str, Any]:
    """As plain data, which means the same in another process and in another directory."""

    def full(source: Any) -> str:
        from upwell._core import archives

        return str(archives.path_of(source))

    plain = {key: value for key, value in with_requirements_read(runtime_env).items() if value}
    if "config" in plain:
        plain["config"] = dict(plain["config"])
    if "working_dir" in plain:
        plain["working_dir"] = full(plain["working_dir"])
    return plain | {"py_modules": list(map(full, plain.get("py_modules", ())))}


def extend(
    parent: Environment, runtime_env: dict[str, Any], attachment: Attachment, kept: Archives | None = None
) -> Environment:
    """Variables are merged by name. Whatever else is given replaces the parent's.

    What is read is put in `kept`, and a path that has gone is taken from there."""
    working_dir, modules = parent.working_dir, parent.modules
    excludes = tuple(runtime_env.get("excludes") or ())
    inherited = {package.uri: package for package in (working_dir, *modules) if package}

    def upload(source: Any, is_module: bool) -> Package:
        return inherited.get(source) or _upload(source, is_module, excludes, attachment, {} if kept is None else kept)

    if runtime_env.get("working_dir"):
        working_dir = upload(runtime_env["working_dir"], is_module=False)
    if runtime_env.get("py_modules"):
        modules = tuple(upload(source, is_module=True) for source in runtime_env["py_modules"])
    variables = parent.env_vars | (runtime_env.get("env_vars") or {})
    extended = parent._replace(env_vars=variables, working_dir=working_dir, modules=modules)
    return parent if extended == parent else keyed(extended)


def keyed(environment: Environment, *traits: object) -> Environment:
    return environment._replace(key=_key_of([*sorted(environment.describe().items()), *traits]))


def tenant_of(program: Program, *, keeps_gpus: bool = False) -> tuple[int, int]:
    """Which workers may run the program's code: those that have run no other's, and were started with its variables."""
    _, variables, working_dir, _, interpreter = program.environment
    traits = program.job, program.environment.key, program.mark, program.cores  # Libraries count their cores once.
    tenant = _key_of((*traits, program.edition) if program.edition else traits)
    tenant = _key_of((tenant, "keeps GPUs")) if keeps_gpus else tenant
    if interpreter:
        _, lock, command, _ = interpreter
        place = command and (program.job, working_dir.first_digest if working_dir else program.directory)
        return tenant, _key_of((sorted(variables.items()), lock and lock.digest, command, place))
    return tenant, _key_of(sorted(variables.items())) if variables else 0


def _key_of(value: object) -> int:
    return int.from_bytes(digest(dumps(repr(value)))[:8], "little") or 1


def store(archive: bytes | str, attachment: Attachment) -> Package:
    payload = dumps(archive)
    return Package(digest(payload).hex(), attachment.session.put_code(payload))


def _upload(source: Any, is_module: bool, excludes: tuple[str, ...], attachment: Attachment, kept: Archives) -> Package:
    """Files are read once in a program, when they are first named."""
    from upwell._core import archives  # Its imports are slow, and few programs need them.

    path, job, sent = archives.path_of(source), attachment.program.job, None
    if process.script:
        path, sent = process.script.as_submitted(path, source, is_module, excludes, attachment.program)
    spare = kept.get((str(path), is_module))
    if not replayed(site_of("runtime_env", str(path)), lambda: bool(sent or spare) or path.exists()):
        raise ValueError(f"runtime_env names {path}, which must be an existing directory or file, and is not.")
    for stale in [key for key in list(uploaded) if key[0] != job]:
        uploaded.pop(stale, None)
    key = job, path, is_module, excludes
    if key not in uploaded:
        site = site_of("archive", str(path), is_module, excludes)
        if (archive := spare if spare and not path.exists() else _past_archive(site)) is None:
            if sent:
                submitted = value_of(*attachment.session.get([sent.package.archive], None))
                archive = sent.as_changed(submitted, excludes)
                if replayed(site_of("as submitted", site), lambda: archive is submitted):
                    _note_upload(key, sent.package, submitted)
                    return sent.package
            elif not path.exists():
                # It was there in the run that is being replayed, whose calls keep their files. Any new one is told.
                return store(f"{path} was gone when the code that names it was run again after a failure.", attachment)
            else:
                read = process.script.read if process.script else Path.read_bytes
                archive = archives.build(path, is_module, excludes, read)
            _record_archive(site, archive)
        _note_upload(key, store(archive, attachment), archive)
        kept[str(path), is_module] = archive
    return uploaded[key]


def _note_upload(key: tuple[Any, ...], package: Package, archive: bytes) -> None:
    from upwell._core import archives

    uploaded[key] = package
    if (process.is_script or not process.is_worker) and key[1].suffix not in (".zip", ".whl"):
        _modules[package.digest] = archives.checksums_of_modules(archive)


def _other_sources(key: tuple[Any, ...], source_of: SourceOf) -> dict[str, bytes]:
    """Those that differ from an upload's, by their names in it."""
    _, path, is_module, _ = key
    root, checksums = path.parent if is_module else path, _modules.get(uploaded[key].digest, {})
    sources = {name: source_of(os.path.join(root, name)) for name in checksums}
    return {name: it for name, it in sources.items() if it is not None and zlib.crc32(it) != checksums[name]}


def are_outdated(job: str, source_of: SourceOf) -> bool:
    """Whether the driver has another version of some module than it has uploaded."""
    return any(_other_sources(key, source_of) for key in list(uploaded) if key[0] == job)


def with_sources(attachment: Attachment, source_of: SourceOf) -> Environment:
    """Gives every upload its modules as the driver has them now. Other files stay as they were first read."""
    session, program = attachment
    successors = {}
    for key, package in list(uploaded.items()):
        if key[0] == program.job and (sources := _other_sources(key, source_of)):
            from upwell._core import archives

            archive = archives.with_reloaded(value_of(*session.get([package.archive], None)), sources)
            its_digest, ref = store(archive, attachment)
            _note_upload(key, Package(f"{package.first_digest}.{program.edition + 1}-{its_digest}", ref), archive)
            successors[package] = uploaded[key]
    working_dir, modules = program.environment[2:4]
    return program.environment._replace(
        working_dir=working_dir and successors.get(working_dir, working_dir),
        modules=tuple(successors.get(package, package) for package in modules),
    )


def search_path(program: Program) -> list[str]:
    """This process's. If a `working_dir` was made from one of its folders, its URI comes just before that."""
    path = [os.path.abspath(entry) for entry in sys.path]
    for (_, origin, *_), package in list(uploaded.items()):
        if package == program.environment.working_dir and str(origin) in path:
            path.insert(path.index(str(origin)), package.uri)
    return path


def _past_archive(site: int) -> bytes | None:
    if not Recorder.is_recording() or not (past := recall(site)):
        return None
    return upcalls.fetch_file(past[0])


def _record_archive(site: int, archive: bytes) -> None:
    if Recorder.is_recording():
        record(site, upcalls.keep_file(archive))
        Recorder.save()  # The folder may be edited long before the step's next call.
