"""Conveniences built on the core API."""

from typing import TYPE_CHECKING

from upwell import _lacking
from upwell._core.cluster import get_node_ip_address
from upwell._core.names import list_named_actors
from upwell.util import accelerators, scheduling_strategies
from upwell.util.actor_pool import ActorPool
from upwell.util.check_serialize import inspect_serializability
from upwell.util.debug import log_once
from upwell.util.helpers import as_completed, map_unordered
from upwell.util.placement_group import (
    get_current_placement_group,
    get_placement_group,
    placement_group,
    placement_group_table,
    remove_placement_group,
)
from upwell.util.serialization import deregister_serializer, register_serializer

if not TYPE_CHECKING:
    __getattr__ = _lacking.fallback(
        __name__,
        on_demand="annotations executor gymnasium joblib metrics multiprocessing queue",
        lacking="""
            client collective connect dask disconnect get_node_instance_id iter pdb
            ray_debugpy rpdb spark state tpu tracing
        """,
    )

__all__ = [
    "ActorPool",
    "accelerators",
    "as_completed",
    "deregister_serializer",
    "get_current_placement_group",
    "get_node_ip_address",
    "get_placement_group",
    "inspect_serializability",
    "list_named_actors",
    "log_once",
    "map_unordered",
    "placement_group",
    "placement_group_table",
    "register_serializer",
    "remove_placement_group",
    "scheduling_strategies",
]
