"""Stands in for Ray's record of what this process is."""

import os
import tempfile
from collections.abc import Callable
from typing import Any

import upwell
from upwell._as_ray import absent
from upwell._core.process import process
from upwell._core.serialization import custom_reducers
from upwell._driver import connection
from upwell._native import Recorder, scratch_folder

SCRIPT_MODE, WORKER_MODE, LOCAL_MODE, SPILL_WORKER_MODE, RESTORE_WORKER_MODE = range(5)

_post_init_hooks = connection.after_init

__getattr__ = absent.names_of(__name__)


class SerializationContext(absent.Partial):
    def _register_cloudpickle_reducer(self, cls: type, reducer: Callable[[Any], tuple[Any, ...]]) -> None:
        custom_reducers[cls] = reducer

    def _unregister_cloudpickle_reducer(self, cls: type) -> None:
        custom_reducers.pop(cls, None)


def _refuse_replay() -> None:
    """A run goes by the files that it finds, which its first attempt has changed. So no replay of it is faithful."""
    if Recorder.is_replaying() and process.actor and not process.actor.settings.keeps_no_history:
        if process.script:
            process.script.start_afresh()
        raise RuntimeError(
            "Upwell cannot replay a run of Tune or Train, and the script or actor that began this one has lost its "
            "process. Start it again, and go on from its checkpoints with Tuner.restore() or the same run name."
        )
    if process.script:
        process.script.note_unreplayable()


class Node(absent.Partial):
    def get_session_dir_path(self) -> str:
        """Where a program's trials keep their files on each machine, until they are copied to its storage."""
        _refuse_replay()  # Tune and Train ask this as a run begins.
        parent = scratch_folder(os.environ.get("RAY_TMPDIR") or tempfile.gettempdir(), "ray")
        folder = os.path.join(parent, upwell.get_runtime_context().get_session_name())
        os.makedirs(os.path.join(folder, "logs"), exist_ok=True)
        return folder


class CoreWorker(absent.Partial):
    def get_actor_id(self) -> upwell.ActorID:
        return upwell.get_runtime_context().current_actor._actor_id


class Worker(absent.Partial):
    node, core_worker = Node(), CoreWorker()

    @property
    def connected(self) -> bool:
        return upwell.is_initialized()

    @property
    def mode(self) -> int | None:
        if not self.connected:
            return None
        return WORKER_MODE if process.is_worker and not process.is_script else SCRIPT_MODE

    @property
    def actor_id(self) -> upwell.ActorID:
        return upwell.ActorID(process.actor.id) if process.actor and not process.is_script else upwell.ActorID.nil()

    @property
    def should_capture_child_tasks_in_placement_group(self) -> bool:
        return upwell.get_runtime_context().should_capture_child_tasks_in_placement_group

    def get_serialization_context(self) -> SerializationContext:
        return SerializationContext()


global_worker = Worker()
_global_node = global_worker.node


def _mode() -> int | None:
    return global_worker.mode
