"""Stands in for Ray's view of its cluster."""

from typing import Any

from upwell import available_resources as available_resources
from upwell import cluster_resources as cluster_resources
from upwell import nodes as nodes
from upwell._as_ray import absent
from upwell._core.cluster import available_resources_per_node as available_resources_per_node
from upwell.util import placement_group_table

__getattr__ = absent.names_of(__name__)


def total_resources_per_node() -> dict[str, dict[str, float]]:
    return {node["NodeID"]: node["Resources"] for node in nodes() if node["Alive"]}


class GlobalState(absent.Partial):
    available_resources_per_node = staticmethod(available_resources_per_node)
    total_resources_per_node = staticmethod(total_resources_per_node)

    def placement_group_table(self, placement_group_id: Any = None) -> dict[str, Any]:
        groups = placement_group_table()
        return groups if placement_group_id is None else dict(groups.get(placement_group_id.hex(), {}))

    def get_max_resources_from_cluster_config(self) -> None:
        """There is no autoscaler, and so no limit to what may join."""

    def get_draining_nodes(self) -> dict[str, int]:
        """Those that have a deadline by which they will be taken away. Upwell's drains have none."""
        return {}


state = GlobalState()
