"""Stands in for Ray's state API. Train asks it whether an actor is alive."""

from __future__ import annotations

import upwell
from upwell._as_ray import absent
from upwell._remote.interface import Interface
from upwell.actor import ActorHandle
from upwell.exceptions import ActorDiedError, ActorUnavailableError, GetTimeoutError, ObjectLostError

_ANSWER_S = 1.0
"""A call to a dead actor fails at once, so one that takes longer is waiting for a living one."""

__getattr__ = absent.names_of(__name__)


class ActorState(absent.Partial):
    def __init__(self, actor_id: str, state: str) -> None:
        self.actor_id, self.state = actor_id, state


def get_actor(id: str, address: str | None = None, timeout: float | None = None) -> ActorState:
    actor: ActorHandle = ActorHandle(upwell.ObjectRef._from_any_hex(id), Interface.of(object).encoded, False)
    try:
        upwell.get(actor.__ray_ready__.remote(), timeout=_ANSWER_S)
    except (ActorDiedError, ObjectLostError):
        return ActorState(id, "DEAD")
    except ActorUnavailableError:
        return ActorState(id, "RESTARTING")
    except GetTimeoutError:
        pass
    return ActorState(id, "ALIVE")
