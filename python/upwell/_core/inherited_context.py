"""What a child process needs to go on with its parent's program, however it was started."""

from __future__ import annotations

import hashlib
import os
import pickle
import sys
from typing import Any

from upwell._core.process import Environment, Package, Program, address_for_child, attached, process, thread
from upwell._native import ObjectRef, Session

_KEY, _FAMILY_KEY = "upwell", "upwell-family"
_TREE_DIGITS = 16

_spawned_with: dict[str, Any] = {}
_is_fork_of_family = False
last_init: dict[str, Any] = {}
"""The arguments that repeat this process's last `init()`, if that named its cluster."""


class _AtSpawn:
    """It unpickles as plain data, which needs neither a session nor Upwell. The child has that at once, since a ref
    may follow among its arguments."""

    def __reduce__(self) -> tuple[Any, ...]:
        attachment = thread.attachment or process.attachment
        given = _describe(address_for_child(), attachment.program) if attachment else way_back()
        current = sys.modules["multiprocessing.process"].current_process
        return eval, (
            f"(current()._config.setdefault({_KEY!r}, given), given)[1]",
            {"current": current, "given": given},
        )


def pass_on(module: Any) -> None:
    """Takes `multiprocessing.process`, which gives its settings to every child."""
    _spawned_with.update(inherited())
    module.current_process()._config[_KEY] = _AtSpawn()
    if not process.is_worker:
        _found_family(module.current_process())


def _found_family(current: Any) -> None:
    """Unless it was spawned into one. `multiprocessing` gives a whole tree one key."""
    global _is_fork_of_family
    if _is_fork_of_family or not family():
        tree = tree_of(family() or hashlib.sha256(current.authkey).hexdigest())
        current._config[_FAMILY_KEY], _is_fork_of_family = tree + os.urandom(8).hex(), False


def name_family(module: Any, name: str) -> None:
    module.current_process()._config.setdefault(_FAMILY_KEY, name)


def family() -> str | None:
    """The same in a submitted script or a driver that has connected, and in the children that it then spawns."""
    module = sys.modules.get("multiprocessing.process")
    named = module and module.current_process()._config.get(_FAMILY_KEY)
    return named or (process.script.family if process.script else None)


def tree_of(family: str) -> str:
    """What all the families of one tree of processes share."""
    return family[:_TREE_DIGITS]


def _note_fork() -> None:
    global _is_fork_of_family
    _is_fork_of_family = family() is not None


os.register_at_fork(after_in_child=_note_fork)


def way_back() -> dict[str, Any]:
    """For a process that is not connected: as `inherited`, unless it has named a cluster itself."""
    return {"init": last_init} if last_init else inherited()


def inherited() -> dict[str, Any]:
    """Empty unless an ancestor of this process was connected. "init" has the arguments with which to join it."""
    module = sys.modules.get("multiprocessing.process")
    if module and type(given := module.current_process()._config.get(_KEY)) is dict and given:
        return given
    return _describe(*process.parents) if process.parents else _spawned_with


def join_parents_cluster() -> None:
    if inherited():
        attached()


def take_parents_refs(session: Session, address: str) -> None:
    """If this is a fork, and has joined the same cluster."""
    if process.parents and process.parents_session:
        parents_nodes = process.parents[0].partition("/")[0].split(",")
        if address == process.parents[0] or not set(session.contacts).isdisjoint(parents_nodes):
            session.inherit_refs(parent := process.parents_session)
            ancestors = process.kindred_sessions if parent in process.kindred_sessions else {parent}
            process.kindred_sessions = {*ancestors, session}


def environment_in(context: dict[str, Any]) -> Environment:
    """With this session's refs to the files, which the parent is holding."""
    working_dir, *modules = (it and Package(it[0], ObjectRef.from_hex(it[1])) for it in context["packages"])
    interpreter = None
    if "interpreter" in context:
        pickled, lock = context["interpreter"]
        interpreter = pickle.loads(pickled)._replace(lock=lock and Package(lock[0], ObjectRef.from_hex(lock[1])))
    return Environment(0, context["env_vars"], working_dir, tuple(modules), interpreter)


def _describe(address: str, program: Program) -> dict[str, Any]:
    _, env_vars, working_dir, modules, interpreter = program.environment
    described: dict[str, Any] = {
        "init": {"address": address, "namespace": program.namespace, "on_divergence": program.on_divergence},
        "env_vars": env_vars,
        "packages": [it and (it.digest, _id_of(it.archive)) for it in (working_dir, *modules)],
    }
    if interpreter:
        lock = interpreter.lock and (interpreter.lock.digest, _id_of(interpreter.lock.archive))
        described["interpreter"] = pickle.dumps(interpreter._replace(lock=None)), lock
    return described


def _id_of(ref: ObjectRef[Any]) -> str:
    """`hex` needs the ref's session."""
    return repr(ref).removeprefix("ObjectRef(")[:-1]
