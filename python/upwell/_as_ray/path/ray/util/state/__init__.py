"""Stands in for Ray's state API. It lists only the actors and tasks that have not ended."""

from __future__ import annotations

import warnings
from collections.abc import Iterable
from typing import Any

import upwell
from upwell._as_ray import absent, listings, other_cluster
from upwell._core.recording import replayed, site_of
from upwell._native import Recorder
from upwell._remote.interface import Interface
from upwell.actor import ActorHandle
from upwell.exceptions import ActorDiedError, ActorUnavailableError, GetTimeoutError, ObjectLostError

from .exception import RayStateApiException

_ANSWER_S = 1.0
"""A call to a dead actor fails at once, so one that takes longer is waiting for a living one."""

__getattr__ = absent.names_of(__name__)

_ACTOR_STATES = {"waiting": "DEPENDENCIES_UNREADY", "replaying": "RESTARTING", "dead": "DEAD"}
_ACTOR_STATES |= dict.fromkeys(("queued", "fetching", "starting"), "PENDING_CREATION")
_TASK_STATES = {
    "waiting": "PENDING_ARGS_AVAIL",
    "fetching": "PENDING_ARGS_FETCH",
    "queued": "PENDING_NODE_ASSIGNMENT",
    "starting": "SUBMITTED_TO_WORKER",
}
_TO_GO_ON = "Pass raise_on_missing_output=False for the rest."
_Filters = Iterable[tuple[str, str, Any]] | None


class _State(absent.Partial):
    """Its fields can be read as attributes or as items."""

    def __init__(self, **fields: Any) -> None:
        vars(self).update(fields)

    def __getitem__(self, key: str) -> Any:
        return vars(self)[key]

    def get(self, key: str, default: Any = None) -> Any:
        return vars(self).get(key, default)

    def asdict(self) -> dict[str, Any]:
        return dict(vars(self))

    def __repr__(self) -> str:
        return f"{type(self).__name__}({', '.join(f'{key}={value!r}' for key, value in vars(self).items())})"


class ActorState(_State):
    pass


class TaskState(_State):
    pass


class NodeState(_State):
    pass


class PlacementGroupState(_State):
    pass


def _chosen(states: Iterable[_State], filters: _Filters, limit: int) -> list[Any]:
    def passes(state: _State, key: str, predicate: str, value: Any) -> bool:
        if key not in vars(state):
            raise ValueError(f"Upwell cannot filter by {key!r}, but only by {', '.join(vars(state))}")
        return (str(state[key]).lower() == str(value).lower()) == (predicate == "=")

    filters = list(filters or ())
    if any(predicate not in ("=", "!=") for _, predicate, _ in filters):
        raise ValueError('A filter is (key, "=", value) or (key, "!=", value)')
    chosen = [state for state in states if all(passes(state, *it) for it in filters)]
    if len(chosen) > limit:
        warnings.warn(f"Only {limit} of {len(chosen)} or more are listed. Raise `limit`, or filter.", stacklevel=3)
    return chosen[:limit]


def _listed(things: str, address: str | None, filters: _Filters, limit: int, options: dict[str, Any]) -> list[Any]:
    listings.address_of(address)  # Input logs have the nodes that this asks for.
    found = listings.fetch(things, address, waits=options.get("raise_on_missing_output", True))
    chosen = _chosen(map(_actor if things == "actors" else _task, found.rows), filters, limit)
    gaps = [f"node {it} does not answer" for it in found.silent]
    gaps += [f"node {it} has more {things} than it can list" for it in found.crowded]
    if gaps and len(chosen) < limit:
        if options.get("raise_on_missing_output", True):
            raise RayStateApiException(f"Some {things} would be left out, since {gaps[0]}. {_TO_GO_ON}")
        warnings.warn(f"Some {things} are left out, since {gaps[0]}.", stacklevel=3)
    return chosen


def _actor(row: dict[str, Any]) -> ActorState:
    return ActorState(
        actor_id=row["id"],
        class_name=row["label"],
        state=_ACTOR_STATES.get(row["state"], "ALIVE"),
        name=row["name"] or "",
        node_id=row["node"],
        num_restarts=row["restarts"],
    )


def _task(row: dict[str, Any]) -> TaskState:
    return TaskState(
        task_id=row["id"],
        name=row["label"],
        func_or_class_name=row["label"],
        state=_TASK_STATES.get(row["state"], "RUNNING"),
        node_id=row["node"],
    )


def list_actors(
    address: str | None = None, filters: _Filters = None, limit: int = 100, **options: Any
) -> list[ActorState]:
    return _listed("actors", address, filters, limit, options)


def list_tasks(
    address: str | None = None, filters: _Filters = None, limit: int = 100, **options: Any
) -> list[TaskState]:
    return _listed("tasks", address, filters, limit, options)


def list_nodes(address: str | None = None, filters: _Filters = None, limit: int = 100, **_: Any) -> list[NodeState]:
    states = (
        NodeState(
            node_id=node["NodeID"],
            node_ip=node["NodeManagerAddress"],
            node_name=node["NodeName"],
            state="ALIVE" if node["Alive"] else "DEAD",
            is_head_node="node:__internal_head__" in node["Resources"],
            resources_total=node["Resources"],
            labels=node["Labels"],
        )
        for node in other_cluster.ask(address, "nodes")
    )
    return _chosen(states, filters, limit)


def get_node(id: str, address: str | None = None, timeout: float | None = None) -> NodeState | None:
    return next(iter(list_nodes(address, [("node_id", "=", id)])), None)


def list_placement_groups(
    address: str | None = None, filters: _Filters = None, limit: int = 100, **_: Any
) -> list[PlacementGroupState]:
    groups, keys = other_cluster.ask(address, "groups").values(), ("placement_group_id", "name", "state")
    return _chosen((PlacementGroupState(**{key: group[key] for key in keys}) for group in groups), filters, limit)


def get_actor(id: str, address: str | None = None, timeout: float | None = None) -> ActorState:
    # Up to format 38 it only called the actor, and a replay of that must do the same.
    if is_new := replayed(site_of("get_actor reads the listing"), lambda: not Recorder.is_replaying()):
        found = listings.fetch("actors", address, waits=True, site=site_of("get_actor"))
        if row := next((row for row in found.rows if row["id"] == id), None):
            return _actor(row)
        if not other_cluster.is_own(address):
            if found.silent or found.crowded:
                raise RayStateApiException(f"The actor {id} is not among those that the nodes have listed.")
            return ActorState(actor_id=id, state="DEAD")
    actor: ActorHandle = ActorHandle(upwell.ObjectRef._from_any_hex(id), Interface.of(object).encoded, False)
    try:
        upwell.get(actor.__ray_ready__.remote(), timeout=_ANSWER_S)
    except (ActorDiedError, ObjectLostError):
        return ActorState(actor_id=id, state="DEAD")
    except ActorUnavailableError:
        return ActorState(actor_id=id, state="RESTARTING")
    except GetTimeoutError:
        if is_new and not found.crowded:  # It is on its way between two nodes.
            return ActorState(actor_id=id, state="RESTARTING")
    return ActorState(actor_id=id, state="ALIVE")
