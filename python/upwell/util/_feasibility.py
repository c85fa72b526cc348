"""Whether a placement group could be reserved if the living nodes had nothing else to do."""

from __future__ import annotations

import collections
from typing import Any

from upwell._core.node_labels import Constraint

Bundle = tuple[dict[str, float], list[Constraint]]
Node = dict[str, Any]
"""As `Session.describe` gives it."""

_ROUNDING = 1e-6


def can_never_fit(bundles: list[Bundle], strategy: str, nodes: list[Node]) -> bool:
    """As in Ray, bundles that each fit somewhere count as feasible, unless the strategy is a strict one."""
    if strategy == "STRICT_PACK":
        total: collections.Counter[str] = collections.Counter()
        for resources, _ in bundles:
            total.update(resources)
        bundles = [(dict(total), [constraint for _, constraints in bundles for constraint in constraints])]
    homes = [[node["id"] for node in nodes if _suits(node, bundle)] for bundle in bundles]
    return not all(homes) or (strategy == "STRICT_SPREAD" and not _have_one_each(homes))


def _suits(node: Node, bundle: Bundle) -> bool:
    resources, constraints = bundle
    labels = node["labels"]
    return all(node["resources"].get(name, 0) + _ROUNDING >= amount for name, amount in resources.items()) and all(
        (key in labels and (values is None or labels[key] in values)) != negated for key, values, negated in constraints
    )


def _have_one_each(homes: list[list[str]]) -> bool:
    """Bipartite matching, by augmenting paths."""
    taken_by: dict[str, int] = {}

    def place(bundle: int, tried: set[str]) -> bool:
        for node in sorted(homes[bundle], key=taken_by.__contains__):
            if node not in tried:
                tried.add(node)
                if node not in taken_by or place(taken_by[node], tried):
                    taken_by[node] = bundle
                    return True
        return False

    return all(place(bundle, set()) for bundle in range(len(homes)))
