"""Where the calling code is running."""

from __future__ import annotations

import importlib
import sys
from typing import TYPE_CHECKING, Any

from upwell._core import cluster
from upwell._core.code import name_of
from upwell._core.ids import ActorID, JobID, NodeID, PlacementGroupID, TaskID
from upwell._core.process import attached, current_address, process, thread
from upwell._core.recording import locate, replayed, site_of
from upwell._native import Nondeterminism, Recorder, Run, adopt
from upwell.actor import ActorHandle
from upwell.runtime_env import RuntimeEnv

if TYPE_CHECKING:
    from upwell._worker.run.actors import ActorInstance

_OTHER_ACCELERATORS = "FURIOSA", "HPU", "MBLT", "MLU", "NPU", "TPU", "TTNPU", "neuron_cores"
_IS_CANCELLED = site_of("is_canceled")


class RuntimeContext:
    """Answers for whichever thread asks. A replay is told where the first run was. Deterministic code must not use
    that."""

    def get_node_id(self) -> str:
        """As in `nodes()`."""
        return locate("node_id", site_of("node ID"), _node_id)

    def get_worker_id(self) -> str:
        return replayed(site_of("worker ID"), _worker_id)

    def get_job_id(self) -> str:
        """The same for a driver and all the work that follows from it."""
        return attached().program.job

    def get_task_id(self) -> str | None:
        return run.id.hex() if (run := _own_run()) else None

    def get_task_name(self) -> str | None:
        if thread.run and process.actor:
            return f"{process.actor.cls.__name__}.{_method_name(thread.run)}"
        return thread.label if thread.run else None

    def get_task_function_name(self) -> str | None:
        """With its module and class, whatever `name` the task was given."""
        if not thread.run:
            return None
        if process.actor:
            return f"{_full_name(process.actor.cls)}.{_method_name(thread.run)}"
        return _full_name(thread.function)

    def is_canceled(self) -> bool:
        """Whether the calling task or method has been cancelled."""
        if not process.is_worker:
            raise RuntimeError("This method is only available when the process is a worker.")
        if process.actor and process.actor.settings.concurrency and process.actor.settings.concurrency.is_async:
            raise RuntimeError("This method is not supported in an async actor, whose calls get CancelledError.")
        return Recorder.decide(_IS_CANCELLED, process.engine.TaskContext(attached().session).is_cancelled())

    def get_node_labels(self) -> dict[str, str]:
        return replayed(site_of("node labels"), lambda: dict(cluster.this_node()["Labels"]))

    def get_placement_group_id(self) -> str | None:
        group = attached().program.group
        return group.id.hex() if group else None

    def get_runtime_env_string(self) -> str:
        return self.runtime_env.serialize()

    def get_actor_id(self) -> str | None:
        return process.actor.id.hex() if process.actor else None

    def get_actor_name(self) -> str | None:
        return (process.actor.settings.name or "") if process.actor else None

    def get_assigned_resources(self) -> dict[str, float]:
        holder = process.actor or _own_run()
        if holder is None:
            raise AssertionError("Only tasks and actors are assigned resources.")
        return {name: amount for name, amount in holder.resources.items() if amount}

    def get_accelerator_ids(self) -> dict[str, list[str]]:
        return {"GPU": list(map(str, process.gpu_ids))} | {kind: [] for kind in _OTHER_ACCELERATORS}

    get_resource_ids = get_accelerator_ids

    def get_session_name(self) -> str:
        """Differs for each `init()`."""
        return f"session_{self.get_job_id()}"

    @property
    def namespace(self) -> str:
        return attached().program.namespace

    @property
    def runs_ahead(self) -> bool:
        """Whether this program has chosen to run ahead of the log."""
        return attached().session.runs_ahead

    @property
    def runtime_env(self) -> RuntimeEnv:
        return RuntimeEnv(**attached().program.environment.describe())

    @property
    def gcs_address(self) -> str:
        """An address that `init()` takes. An old one would not do, so a call that asks is not replayed."""
        if process.actor and not process.is_script and Recorder.is_recording():
            Nondeterminism.note()
        return current_address()

    @property
    def should_capture_child_tasks_in_placement_group(self) -> bool:
        group = attached().program.group
        return bool(group and group.captures)

    @property
    def current_placement_group_id(self) -> PlacementGroupID:
        group = attached().program.group
        return PlacementGroupID(group.id) if group else PlacementGroupID.nil()

    @property
    def worker(self) -> Any:
        """Private, in Ray too. Its libraries reach it under `upwell run`."""
        if not hasattr(sys.modules.get("ray"), "__upwell_version__"):
            raise AttributeError("Upwell has RuntimeContext.worker only under `upwell run`.")
        return importlib.import_module("ray._private.worker").global_worker

    @property
    def job_id(self) -> JobID:
        return JobID.from_hex(self.get_job_id())

    @property
    def node_id(self) -> NodeID:
        return NodeID.from_hex(self.get_node_id())

    @property
    def task_id(self) -> TaskID | None:
        _require_worker()
        return TaskID(run.id) if (run := _own_run()) else None

    @property
    def actor_id(self) -> ActorID | None:
        _require_worker()
        return ActorID(process.actor.id) if process.actor else None

    def get(self) -> dict[str, Any]:
        """The IDs that apply to the caller, and its namespace."""
        names = ["job_id", "node_id", "namespace", *(["task_id", "actor_id"] if process.is_worker else [])]
        return {name: value for name in names if (value := getattr(self, name)) is not None}

    @property
    def current_actor(self) -> ActorHandle:
        actor = _this_actor()
        return ActorHandle(adopt(actor.id), actor.settings.interface, actor.settings.deterministic)

    @property
    def was_current_actor_reconstructed(self) -> bool:
        if process.actor is None:
            raise AssertionError("This method can't be called outside an actor.")
        if not process.actor.recovered:
            Nondeterminism.note()
        return process.actor.recovered


def _own_run() -> Run | None:
    if thread.run:
        process.has_asked_about_run = True
    return thread.run


def _node_id() -> str:
    return attached().session.node_id


def _worker_id() -> str:
    _own_run()
    Recorder.note_unrecorded()  # An eviction would change it.
    return attached().session.caller_id


def _require_worker() -> None:
    if not process.is_worker:
        raise AssertionError("This method is only available when the process is a worker.")


def _method_name(run: Run) -> str:
    return "__init__" if run.kind == "constructor" else thread.label


def _full_name(target: Any) -> str:
    return f"{getattr(target, '__module__', '')}.{name_of(target)}"


def _this_actor() -> ActorInstance:
    if process.actor is None:
        raise RuntimeError("This method is only available in an actor.")
    return process.actor


def get_runtime_context() -> RuntimeContext:
    return RuntimeContext()


def get_gpu_ids() -> list[int | str]:
    """The GPUs of the calling task or actor, as in its CUDA_VISIBLE_DEVICES. Strings, if the node had that set."""
    return list(process.gpu_ids)
