"""Conveniences built on the core API."""

from upwell._cluster import get_node_ip_address
from upwell._names import list_named_actors
from upwell.util import accelerators, scheduling_strategies
from upwell.util.actor_pool import ActorPool
from upwell.util.placement_group import (
    get_current_placement_group,
    get_placement_group,
    placement_group,
    placement_group_table,
    remove_placement_group,
)

__all__ = [
    "ActorPool",
    "accelerators",
    "get_current_placement_group",
    "get_node_ip_address",
    "get_placement_group",
    "list_named_actors",
    "placement_group",
    "placement_group_table",
    "remove_placement_group",
    "scheduling_strategies",
]
