"""`runtime_env`: variables, a working directory and modules, which travel with code and are inherited with it."""

from __future__ import annotations

import os
from types import ModuleType
from typing import Any

from upwell._native import digest
from upwell._process import Attachment, Environment, Package, Program
from upwell._serialization import dumps

# `config` holds time limits for installers, of which there are none.
_SUPPORTED = ("env_vars", "working_dir", "py_modules", "excludes", "config")

_uploaded: dict[tuple[Any, ...], Package] = {}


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


def extend(parent: Environment, runtime_env: dict[str, Any], attachment: Attachment) -> Environment:
    """Variables are merged by name. Whatever else is given replaces the parent's."""
    working_dir, modules = parent.working_dir, parent.modules
    excludes = tuple(runtime_env.get("excludes") or ())
    inherited = {package.uri: package for package in (working_dir, *modules) if package}

    def upload(source: Any, is_module: bool) -> Package:
        return inherited.get(source) or _upload(source, is_module, excludes, attachment)

    if runtime_env.get("working_dir"):
        working_dir = upload(runtime_env["working_dir"], is_module=False)
    if runtime_env.get("py_modules"):
        modules = tuple(upload(source, is_module=True) for source in runtime_env["py_modules"])
    extended = Environment(parent.key, parent.env_vars | (runtime_env.get("env_vars") or {}), working_dir, modules)
    if extended == parent:
        return parent
    return extended._replace(key=_key_of(sorted(extended.describe().items())))


def tenant_of(program: Program) -> tuple[int, int]:
    """Which workers may run the program's code: those that have run no other's, and were started with its variables."""
    variables = program.environment.env_vars
    tenant = _key_of((program.job, program.environment.key, program.mark))
    return tenant, _key_of(sorted(variables.items())) if variables else 0


def _key_of(value: object) -> int:
    return int.from_bytes(digest(dumps(repr(value)))[:8], "little") or 1


def _upload(source: Any, is_module: bool, excludes: tuple[str, ...], attachment: Attachment) -> Package:
    """Files are read once in a program, when they are first named."""
    from upwell import _archives  # Its imports are slow, and few programs need them.

    path, job = _archives.path_of(source), attachment.program.job
    for stale in [key for key in list(_uploaded) if key[0] != job]:
        _uploaded.pop(stale, None)
    key = job, path, is_module, excludes
    if key not in _uploaded and not path.exists():
        # It was there in the run that is being replayed, whose calls keep their files. Any new call is told this.
        excuse = dumps(f"{path} was gone when the code that names it was run again after a failure.")
        return Package(digest(excuse).hex(), attachment.session.put_code(excuse))
    if key not in _uploaded:
        archive = dumps(_archives.build(path, is_module, excludes))
        _uploaded[key] = Package(digest(archive).hex(), attachment.session.put_code(archive))
    return _uploaded[key]
