"""Where the calling code is running."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any

from upwell._native import adopt
from upwell._process import attached, process, thread
from upwell.actor import ActorHandle

if TYPE_CHECKING:
    from upwell._worker.actors import HostedActor


class RuntimeContext:
    """Answers for whichever thread asks. What it says may differ on a replay, so deterministic code must not use it."""

    def get_node_id(self) -> str:
        """As in `nodes()`."""
        return attached().session.node_id

    def get_worker_id(self) -> str:
        return attached().session.caller_id

    def get_job_id(self) -> str:
        """The same for a driver and all the work that follows from it."""
        return attached().program.token

    def get_task_id(self) -> str | None:
        return thread.run.id.hex() if thread.run else None

    def get_task_name(self) -> str | None:
        return thread.label if thread.run else None

    def get_actor_id(self) -> str | None:
        return process.actor.id.hex() if process.actor else None

    def get_actor_name(self) -> str | None:
        return process.actor.settings.name if process.actor else None

    def get_assigned_resources(self) -> dict[str, float]:
        holder = process.actor or thread.run
        if holder is None:
            raise RuntimeError("Only tasks and actors are assigned resources.")
        return {name: amount for name, amount in holder.resources.items() if amount}

    def get_accelerator_ids(self) -> dict[str, list[str]]:
        return {"GPU": list(map(str, process.gpu_ids))}

    @property
    def namespace(self) -> str:
        return attached().program.namespace

    @property
    def runtime_env(self) -> dict[str, Any]:
        env_vars = attached().program.env_vars
        return {"env_vars": dict(env_vars)} if env_vars else {}

    @property
    def current_actor(self) -> ActorHandle:
        actor = _this_actor()
        return ActorHandle(adopt(actor.id), actor.settings.interface, actor.settings.deterministic)

    @property
    def was_current_actor_reconstructed(self) -> bool:
        return _this_actor().recovered


def _this_actor() -> HostedActor:
    if process.actor is None:
        raise RuntimeError("This is only available in an actor.")
    return process.actor


def get_runtime_context() -> RuntimeContext:
    return RuntimeContext()


def get_gpu_ids() -> list[int | str]:
    """The GPUs of the calling task or actor, as in its CUDA_VISIBLE_DEVICES. Strings, if the node had that set."""
    return list(process.gpu_ids)
