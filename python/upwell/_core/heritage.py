"""What a child process needs to go on with its parent's program, however it was started."""

from __future__ import annotations

import sys
from typing import Any

from upwell._core.process import Environment, Package, Program, address_for_child, process, thread
from upwell._native import ObjectRef

_KEY = "upwell"

_spawned_with: dict[str, Any] = {}


class _AtSpawn:
    """It unpickles as plain data, which needs neither a session nor Upwell."""

    def __reduce__(self) -> tuple[Any, ...]:
        attachment = thread.attachment or process.attachment
        return dict, (_describe(address_for_child(), attachment.program) if attachment else inherited(),)


def pass_on(module: Any) -> None:
    """Takes `multiprocessing.process`, which gives its settings to every child."""
    _spawned_with.update(inherited())
    module.current_process()._config[_KEY] = _AtSpawn()


def inherited() -> dict[str, Any]:
    """Empty unless an ancestor of this process was connected. "init" has the arguments with which to join it."""
    module = sys.modules.get("multiprocessing.process")
    if module and type(given := module.current_process()._config.get(_KEY)) is dict and given:
        return given
    return _describe(*process.parents) if process.parents else _spawned_with


def environment_in(heritage: dict[str, Any]) -> Environment:
    """With this session's refs to the files, which the parent is holding."""
    working_dir, *modules = (it and Package(it[0], ObjectRef.from_hex(it[1])) for it in heritage["packages"])
    return Environment(0, heritage["env_vars"], working_dir, tuple(modules))


def _describe(address: str, program: Program) -> dict[str, Any]:
    _, env_vars, working_dir, modules = program.environment
    return {
        "init": {"address": address, "namespace": program.namespace, "on_divergence": program.on_divergence},
        "env_vars": env_vars,
        "packages": [it and (it.digest, _id_of(it.archive)) for it in (working_dir, *modules)],
    }


def _id_of(ref: ObjectRef[Any]) -> str:
    """`hex` needs the ref's session."""
    return repr(ref).removeprefix("ObjectRef(")[:-1]
