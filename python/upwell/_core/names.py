"""The keys under which the cluster keeps the names of actors and of placement groups."""

from __future__ import annotations

import os
import pickle
from collections.abc import Callable
from typing import Any

from upwell._core.errors import exception_of
from upwell._core.process import attached
from upwell._native import Failure, ObjectRef

ACTOR = "actor"
GROUP = "group"
OF_JOBS = "upwell jobs"
"""The namespace in which each listed job has its name."""
_LIBRARIES_PREFIX = "upwell-library-"

before_librarys_actor: Callable[[], None] | None = None
"""Set while a driver is in a run of Tune or Train."""


def key(kind: str, name: str, namespace: str | None = None) -> str:
    namespace = namespace or attached().program.namespace
    return f"{kind}:{len(namespace)}:{namespace}/{name}"


def look_up(key: str) -> tuple[ObjectRef[Any], Any] | None:
    """What has the name, and the listing that it was given with it."""
    found = attached().session.lookup(key)
    if not isinstance(found, Failure):
        return found[0], pickle.loads(found[1])
    if found.kind == "NameUnknown":
        return None
    raise exception_of(found)


def is_won(claim: ObjectRef[Any]) -> bool:
    """Waits to hear whether a name was free."""
    (answer,) = attached().session.get([claim], None)
    if isinstance(answer, Failure) and answer.kind != "NameTaken":
        raise exception_of(answer)
    return not isinstance(answer, Failure)


def listed(kind: str, all_namespaces: bool) -> list[tuple[str, str]]:
    """Each namespace and name that is in use."""
    keys = attached().session.list_names(f"{kind}:" if all_namespaces else key(kind, ""))
    if isinstance(keys, Failure):
        raise exception_of(keys)
    parts = (found.split(":", 2) for found in keys)
    return [(rest[: int(length)], rest[int(length) + 1 :]) for _, length, rest in parts]


def for_library() -> str:
    """A new name for a group or an actor of one of Ray's libraries, by which it is ended if its run is lost."""
    return f"{_LIBRARIES_PREFIX}{attached().program.job}-{os.urandom(8).hex()}"


def of_libraries(job: str | None = None) -> list[str]:
    """The keys of those of a program, in any namespace. Actors are first, since one may make more groups."""
    keys, own = attached().session.list_names(""), f"/{_LIBRARIES_PREFIX}{job or attached().program.job}-"
    return [] if isinstance(keys, Failure) else sorted(key for key in keys if own in key)


def end_all(keys: list[str]) -> None:
    session = attached().session
    for ref, _ in filter(None, map(look_up, keys)):
        session.get([session.kill(ref, False)], None)


def list_named_actors(all_namespaces: bool = False) -> list[Any]:
    """The names of the living actors in this namespace or, for all namespaces, dicts of `name` and `namespace`."""
    found = [it for it in listed(ACTOR, all_namespaces) if it[0] != OF_JOBS]
    return [{"name": name, "namespace": namespace} if all_namespaces else name for namespace, name in found]
