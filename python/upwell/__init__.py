"""Upwell runs Python tasks and actors on a cluster, and keeps their answers right when machines die."""

from typing import TYPE_CHECKING

from upwell import _stored_names  # noqa: F401  # It must come before any module that has moved.

# isort: split
from upwell import (
    _lacking,
    actor,
    cloudpickle,
    exceptions,
    job_config,
    remote_function,
    runtime_context,
    runtime_env,
    util,
)
from upwell._core.cancel import cancel
from upwell._core.cluster import available_resources, cluster_resources, nodes
from upwell._core.generators import DynamicObjectRefGenerator, ObjectRefGenerator
from upwell._core.ids import ActorID, JobID, NodeID, PlacementGroupID, TaskID, WorkerID
from upwell._core.objects import get, put, wait
from upwell._core.recording import unrecorded
from upwell._core.savepoint import savepoint
from upwell._core.submission import batch
from upwell._decorator import remote
from upwell._driver.connection import init, is_initialized, shutdown
from upwell._driver.watching import export_spans, progress, timeline
from upwell._native import ObjectRef
from upwell.actor import get_actor, kill, method
from upwell.runtime_context import get_gpu_ids, get_runtime_context

__version__ = "0.4.0"

ObjectID = ObjectRef

if not TYPE_CHECKING:  # A checker would take it to mean that every name exists.
    __getattr__ = _lacking.fallback(
        __name__,
        on_demand="cluster_utils testing types",
        lacking="""
            _common _config _private _raylet air autoscaler client ClientBuilder cpp_function cross_language dag
            dashboard data experimental internal java_actor_class java_function job_submission Language llm
            LoggingConfig rllib serve state train tune widgets worker workflow
        """,
    )

__all__ = [
    "ActorID",
    "DynamicObjectRefGenerator",
    "JobID",
    "NodeID",
    "ObjectID",
    "ObjectRef",
    "ObjectRefGenerator",
    "PlacementGroupID",
    "TaskID",
    "WorkerID",
    "actor",
    "available_resources",
    "batch",
    "cancel",
    "cloudpickle",
    "cluster_resources",
    "exceptions",
    "export_spans",
    "get",
    "get_actor",
    "get_gpu_ids",
    "get_runtime_context",
    "init",
    "is_initialized",
    "job_config",
    "kill",
    "method",
    "nodes",
    "progress",
    "put",
    "remote",
    "remote_function",
    "runtime_context",
    "runtime_env",
    "savepoint",
    "shutdown",
    "timeline",
    "unrecorded",
    "util",
    "wait",
]
