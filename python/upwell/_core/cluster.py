"""The cluster's nodes and resources."""

from __future__ import annotations

from typing import Any

from upwell._core import node_labels
from upwell._core.process import attached
from upwell._core.recording import locate, replayed, site_of

_NODES = site_of("nodes")
_UNEXPECTED_TERMINATION = 2
"""Among Ray's reasons for a node's death."""


def nodes() -> list[dict[str, Any]]:
    """Every node that has ever joined to run work, with Ray's keys. The founder comes first."""
    return replayed(_NODES, _nodes)


def _nodes() -> list[dict[str, Any]]:
    return [
        {
            "NodeID": node["id"],
            "Alive": node["alive"],
            "alive": node["alive"],
            "DeathReason": 0 if node["alive"] else _UNEXPECTED_TERMINATION,
            "DeathReasonMessage": "" if node["alive"] else "It has left the cluster, or has stopped answering.",
            "NodeName": node["host"],
            "NodeManagerAddress": node["host"],
            "NodeManagerHostname": node["machine"],
            "NodeManagerPort": node["port"],
            "ObjectManagerPort": node["port"],
            "Resources": _amounts(node, "resources") if node["alive"] else {},
            "Labels": {key: value for key, value in node["labels"].items() if not key.startswith("upwell/")},
        }
        for node in sorted(_described(), key=lambda node: node_labels.FOUNDER not in node["labels"])
    ]


def this_node() -> dict[str, Any]:
    """The entry in `nodes()` of the node that the caller is attached to."""
    node_id = attached().session.node_id
    everything = _nodes()
    # A driver whose node has died may be served by one that runs no work.
    return next((node for node in everything if node["NodeID"] == node_id), everything[0])


def get_node_ip_address() -> str:
    """The address by which the cluster knows the caller's node."""
    return locate("address", site_of("address"), node_address)


def node_address() -> str:
    return str(this_node()["NodeManagerAddress"])


def cluster_resources() -> dict[str, float]:
    """What the living nodes have between them."""
    return replayed(site_of("resources"), lambda: _total("resources"))


def whole_cpus() -> int:
    """Of all the living nodes."""
    return int(cluster_resources().get("CPU", 0))


def available_resources() -> dict[str, float]:
    """What was free a moment ago. Resources that are used up, or reserved by placement groups, are left out."""
    return replayed(site_of("free"), lambda: _total("free"))


def available_resources_per_node() -> dict[str, dict[str, float]]:
    return replayed(
        site_of("free by node"), lambda: {node["id"]: _amounts(node, "free") for node in _described() if node["alive"]}
    )


def _described() -> list[dict[str, Any]]:
    return [node for node in attached().session.describe() if node["resources"]]


def _total(field: str) -> dict[str, float]:
    total: dict[str, float] = {}
    for node in _described():
        if node["alive"]:
            for name, amount in _amounts(node, field).items():
                total[name] = total.get(name, 0.0) + amount
    return total


def _amounts(node: dict[str, Any], field: str) -> dict[str, float]:
    amounts = {name: amount for name, amount in node[field].items() if amount > 0}
    amounts[f"node:{node['host']}"] = 1.0
    return amounts | ({node_labels.HEAD_RESOURCE: 1.0} if node_labels.FOUNDER in node["labels"] else {})
