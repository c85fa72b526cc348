"""Upwell runs Python tasks and actors on a cluster, and keeps their answers right when machines die."""

from upwell import actor, exceptions, job_config, remote_function, runtime_context, runtime_env, util
from upwell._cancel import cancel
from upwell._cluster import available_resources, cluster_resources, nodes
from upwell._decorator import remote
from upwell._driver import init, is_initialized, shutdown
from upwell._generators import DynamicObjectRefGenerator, ObjectRefGenerator
from upwell._ids import ActorID, JobID, NodeID, PlacementGroupID, TaskID
from upwell._native import ObjectRef
from upwell._objects import get, put, wait
from upwell._submission import batch
from upwell.actor import get_actor, kill, method
from upwell.runtime_context import get_gpu_ids, get_runtime_context

__version__ = "0.1.0"

__all__ = [
    "ActorID",
    "DynamicObjectRefGenerator",
    "JobID",
    "NodeID",
    "ObjectRef",
    "ObjectRefGenerator",
    "PlacementGroupID",
    "TaskID",
    "actor",
    "available_resources",
    "batch",
    "cancel",
    "cluster_resources",
    "exceptions",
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
    "put",
    "remote",
    "remote_function",
    "runtime_context",
    "runtime_env",
    "shutdown",
    "util",
    "wait",
]
