"""The cluster's nodes and resources."""

from __future__ import annotations

from typing import Any

from upwell._process import attached


def nodes() -> list[dict[str, Any]]:
    """Every node that has ever joined, with Ray's keys."""
    return [
        {
            "NodeID": node["id"],
            "Alive": node["alive"],
            "alive": node["alive"],
            "NodeName": node["host"],
            "NodeManagerAddress": node["host"],
            "NodeManagerHostname": node["machine"],
            "NodeManagerPort": node["port"],
            "Resources": _positive(node["resources"]) if node["alive"] else {},
            "Labels": {label: node[label] for label in ("machine", "rack") if node[label] is not None},
        }
        for node in attached().session.describe()
    ]


def cluster_resources() -> dict[str, float]:
    """What the living nodes have between them."""
    return _total("resources")


def available_resources() -> dict[str, float]:
    """What was free a moment ago. Resources that are used up are left out."""
    return _total("free")


def _total(field: str) -> dict[str, float]:
    total: dict[str, float] = {}
    for node in attached().session.describe():
        if node["alive"]:
            for name, amount in _positive(node[field]).items():
                total[name] = total.get(name, 0.0) + amount
    return total


def _positive(resources: dict[str, float]) -> dict[str, float]:
    return {name: amount for name, amount in resources.items() if amount > 0}
