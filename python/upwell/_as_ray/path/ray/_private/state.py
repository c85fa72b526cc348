"""Stands in for Ray's view of its cluster."""

from upwell import available_resources as available_resources
from upwell import cluster_resources as cluster_resources
from upwell import nodes as nodes
from upwell._as_ray import absent

__getattr__ = absent.names_of(__name__)


class GlobalState(absent.Partial):
    def get_max_resources_from_cluster_config(self) -> None:
        """There is no autoscaler, and so no limit to what may join."""

    def get_draining_nodes(self) -> dict[str, int]:
        """Those that have a deadline by which they will be taken away. Upwell's drains have none."""
        return {}


state = GlobalState()
