"""Values for the `scheduling_strategy` option, besides "DEFAULT" and "SPREAD"."""

from __future__ import annotations

import re
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from upwell._core.node_labels import Constraint
    from upwell.util.placement_group import PlacementGroup


class PlacementGroupSchedulingStrategy:
    """Runs a task or an actor on what a placement group has reserved: in the bundle with this index, or in any with -1.

    With `placement_group_capture_child_tasks`, what it submits goes to the same group unless it says otherwise.
    """

    def __init__(
        self,
        placement_group: PlacementGroup | None,
        placement_group_bundle_index: int = -1,
        placement_group_capture_child_tasks: bool | None = None,
    ) -> None:
        self.placement_group = placement_group
        self.placement_group_bundle_index = placement_group_bundle_index
        self.placement_group_capture_child_tasks = placement_group_capture_child_tasks


class NodeAffinitySchedulingStrategy:
    """Runs a task or an actor on the node with this ID, as in `nodes()`.

    If that node is dead or too small, the work goes elsewhere when `soft` is set, and otherwise fails. If it is only
    busy the work waits, unless the last two arguments say to treat that the same.
    """

    def __init__(
        self, node_id: str, soft: bool, _spill_on_unavailable: bool = False, _fail_on_unavailable: bool = False
    ) -> None:
        self.node_id = node_id.hex() if hasattr(node_id, "hex") else node_id
        if not isinstance(self.node_id, str) or not re.fullmatch("[0-9a-fA-F]{8}|[0-9a-fA-F]{56}", self.node_id):
            raise ValueError(f"Invalid node_id {node_id!r}. Node ID must be a valid hex string, as in nodes().")
        if _spill_on_unavailable and not soft:
            raise ValueError("_spill_on_unavailable cannot be set when soft is False.")
        if _fail_on_unavailable and soft:
            raise ValueError("_fail_on_unavailable cannot be set when soft is True.")
        self.soft = bool(soft)
        self._spill_on_unavailable = _spill_on_unavailable
        self._fail_on_unavailable = _fail_on_unavailable

    def __repr__(self) -> str:
        return f"NodeAffinitySchedulingStrategy({self.node_id!r}, soft={self.soft})"


class _Operator:
    values: list[str] | None = None
    _negated = False


class _ValuesOperator(_Operator):
    def __init__(self, *values: str) -> None:
        name = type(self).__name__
        if not values:
            raise ValueError(f"The variadic parameter of the {name} operator must be a non-empty tuple.")
        for position, value in enumerate(values):
            if not isinstance(value, str):
                raise ValueError(f"Type of value in position {position} for the {name} operator must be str.")
        self.values = list(values)


class In(_ValuesOperator):
    """The label has one of these values."""


class NotIn(_ValuesOperator):
    """The label is missing, or has none of these values."""

    _negated = True


class Exists(_Operator):
    """The node has the label."""


class DoesNotExist(_Operator):
    """The node lacks the label."""

    _negated = True


class NodeLabelSchedulingStrategy:
    """Runs a task or an actor on a node whose labels meet `hard`, and `soft` too if there is such a node."""

    def __init__(self, hard: dict[str, _Operator] | None, *, soft: dict[str, _Operator] | None = None) -> None:
        self.hard = _constraints("hard", hard)
        self.soft = _constraints("soft", soft)
        if not self.hard and not self.soft:
            raise ValueError("The `hard` and `soft` parameter of NodeLabelSchedulingStrategy cannot both be empty.")


def _constraints(parameter: str, operators: Any) -> list[Constraint]:
    if not isinstance(operators, dict | None):
        raise ValueError(f"The {parameter} parameter must be a map of labels to operators, not {type(operators)}.")
    for key, operator in (operators or {}).items():
        if not isinstance(key, str):
            raise ValueError(f"The map key of the {parameter} parameter must be of type str, not {type(key)}.")
        if not isinstance(operator, _Operator):
            raise ValueError(
                f"The map value for key {key} of the {parameter} parameter must be one of the `In`, `NotIn`, `Exists` "
                f"or `DoesNotExist` operator, not {operator!r}."
            )
    return [(key, operator.values, operator._negated) for key, operator in (operators or {}).items()]


SchedulingStrategyT = (
    str | PlacementGroupSchedulingStrategy | NodeAffinitySchedulingStrategy | NodeLabelSchedulingStrategy | None
)
