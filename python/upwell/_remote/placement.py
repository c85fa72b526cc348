"""What the options of a task or an actor say about where it runs, and in which surroundings."""

from __future__ import annotations

import types
from collections.abc import Callable
from typing import Any, NamedTuple

from upwell._core import interpreters, node_labels
from upwell._core.code import name_of
from upwell._core.node_labels import Constraint
from upwell._core.process import Attachment, Membership, attached, process
from upwell._core.ray_libraries import calling_module
from upwell._core.recording import is_own
from upwell.util.placement_group import PlacementGroup
from upwell.util.scheduling_strategies import (
    NodeAffinitySchedulingStrategy,
    NodeLabelSchedulingStrategy,
    PlacementGroupSchedulingStrategy,
)

_PRIORITIES = range(-100, 101)
_NODE_ID_DIGITS = 8
_ACCELERATOR_SHARE = 0.001
_OPTIONS = frozenset(
    {
        "accelerator_type",
        "fallback_strategy",
        "label_selector",
        "placement_group",
        "placement_group_bundle_index",
        "priority",
        "resources",
        "runtime_env",
        "scheduling_strategy",
    }
)


class Constraints(NamedTuple):
    """As the extension reads them."""

    spread: bool
    node: str | None
    soft: bool
    impatient: bool
    group: str | None
    bundle: int | None
    selectors: list[list[Constraint]]
    priority: int


class Placed(NamedTuple):
    attachment: Attachment
    """What the job will find itself attached to, and so what its code is stored with."""
    resources: dict[str, float]
    constraints: Constraints | None


def place_task(label: str, options: dict[str, Any], attachment: Attachment) -> Placed:
    return _place(label, options, attachment, default_cpus=1)


def place_actor(label: str, options: dict[str, Any], attachment: Attachment) -> Placed:
    """An actor holds no CPU, unless it asks for some other resource and does not say how many."""
    asks_for_more = not options.keys().isdisjoint(("num_gpus", "resources", "accelerator_type"))
    return _place(label, options, attachment, default_cpus=int(asks_for_more))


def _place(label: str, options: dict[str, Any], attachment: Attachment, default_cpus: int) -> Placed:
    asked = {
        "CPU": options.get("num_cpus", default_cpus),
        "GPU": options.get("num_gpus"),
        "memory": options.get("memory"),
    }
    resources = {name: float(amount) for name, amount in (asked | options.get("resources", {})).items() if amount}
    program, cores = attachment.program, max(1, int(resources.get("CPU", 1)))
    is_plain = not (program.group or program.environment.key) and interpreters.is_final(program)
    if is_plain and _OPTIONS.isdisjoint(options) and cores == program.cores:
        unpinned = attachment._replace(program=program.changed(is_pinned=False)) if program.is_pinned else attachment
        return Placed(unpinned, resources, None)

    strategy = _strategy(options, program.group)
    group, bundle = _bundle_slot(strategy, program.group)
    if group:
        _check_fit(label, resources, group, bundle)
    if node_labels.HEAD_RESOURCE in resources and calling_module().startswith("ray."):
        # Its libraries mean a node that lasts as long as the cluster, and here none does.
        resources = {name: amount for name, amount in resources.items() if name != node_labels.HEAD_RESOURCE}
    resources, required = node_labels.split_off_nodes(resources)
    if "accelerator_type" in options and not group:
        resources[f"accelerator_type:{options['accelerator_type']}"] = _ACCELERATOR_SHARE
    environment = interpreters.extend(program.environment, options.get("runtime_env", {}), attachment)
    affinity = strategy if isinstance(strategy, NodeAffinitySchedulingStrategy) else None
    is_pinned = bool(affinity and not affinity.soft and not _follows_its_maker(affinity, attachment))
    constraints = Constraints(
        spread=strategy == "SPREAD",
        # An ID as long as Ray's is of no node here, and nor are its first digits likely to be.
        node=_present(affinity.node_id)[:_NODE_ID_DIGITS] if affinity else None,
        soft=bool(affinity) and not is_pinned,
        impatient=bool(affinity and (affinity._spill_on_unavailable or affinity._fail_on_unavailable)),
        group=group.id.hex() if group else None,
        bundle=bundle,
        selectors=[] if group else _selectors(options, strategy, required),
        priority=options.get("priority", 0),
    )
    program = program.changed(environment=environment, group=group, cores=cores, is_pinned=is_pinned)
    return Placed(Attachment(attachment.session, program), resources, constraints)


def _follows_its_maker(affinity: NodeAffinitySchedulingStrategy, attachment: Attachment) -> bool:
    """A job that names `get_node_id()` wants its child beside it. If that node dies, both must go on elsewhere."""
    may_move = process.is_worker and not attachment.program.is_pinned
    return may_move and is_own("node_id", affinity.node_id) and not affinity._fail_on_unavailable


def tell_launch_hook(hook: Callable[..., None], target: Any, placed: Placed) -> None:
    """Tune sets one in each trial, which raises if the trial asks for more than it has reserved."""
    group = placed.attachment.program.group
    if group:
        name, is_class = name_of(target), isinstance(target, type)
        described = types.SimpleNamespace(
            module_name=getattr(target, "__module__", ""),
            class_name=name if is_class else "",
            function_name="__init__" if is_class else name,
        )
        hook(described, placed.resources, PlacementGroupSchedulingStrategy(PlacementGroup._of(group)))


def _strategy(options: dict[str, Any], current: Membership | None) -> Any:
    """The three options that came before `PlacementGroupSchedulingStrategy` mean the same."""
    group, index = options.get("placement_group", "default"), options.get("placement_group_bundle_index", -1)
    if group == "default" and index == -1:
        return options.get("scheduling_strategy")
    if "scheduling_strategy" in options:
        if group == PlacementGroup.empty():
            return options["scheduling_strategy"]
        raise ValueError(
            "Placement groups should be specified via the scheduling_strategy option. "
            "The placement_group option is deprecated."
        )
    captures = options.get("placement_group_capture_child_tasks")
    if group == "default":
        group = PlacementGroup._of(current) if current and current.captures else None
    return PlacementGroupSchedulingStrategy(group, index, captures)


def _bundle_slot(strategy: Any, current: Membership | None) -> tuple[Membership | None, int | None]:
    captor = current if current and current.captures else None
    if not isinstance(strategy, PlacementGroupSchedulingStrategy):
        return (captor if strategy is None else None), None
    group, index = strategy.placement_group, strategy.placement_group_bundle_index
    if not isinstance(group, PlacementGroup | None):
        raise TypeError(f"placement_group must be a PlacementGroup, not {type(group)}.")
    if group is None or group.is_empty:
        if index != -1:
            raise ValueError("If placement group is not set, the value of bundle index must be -1.")
        return None, None
    if group.bundle_count and not -1 <= index < group.bundle_count:
        raise ValueError(f"placement group bundle index {index} is invalid. It must be below {group.bundle_count}.")
    captures = strategy.placement_group_capture_child_tasks
    return group._membership(bool(captor if captures is None else captures)), None if index == -1 else index


def _check_fit(label: str, resources: dict[str, float], group: Membership, index: int | None) -> None:
    bundles = group.listing[0] if index is None else group.listing[0][index : index + 1]
    if bundles and not any(all(bundle.get(name, 0) >= n for name, n in resources.items()) for bundle in bundles):
        raise ValueError(
            f"Cannot schedule {label} with the placement group because the resource request {resources} cannot fit "
            f"into any bundles for the placement group, {bundles}."
        )


def _selectors(options: dict[str, Any], strategy: Any, required: list[Constraint]) -> list[list[Constraint]]:
    alternatives = [options, *options.get("fallback_strategy", [])]
    selectors = [
        required + node_labels.parse("label_selector", each.get("label_selector", {})) for each in alternatives
    ]
    if isinstance(strategy, NodeLabelSchedulingStrategy):
        extras = [strategy.hard + strategy.soft, strategy.hard] if strategy.soft else [strategy.hard]
        selectors = [selector + extra for selector in selectors for extra in extras]
    return selectors if any(selectors) else []


def check_strategy(name: str, value: Any) -> None:
    kinds = PlacementGroupSchedulingStrategy, NodeAffinitySchedulingStrategy, NodeLabelSchedulingStrategy
    valid = " | ".join(['"DEFAULT"', '"SPREAD"', *(kind.__name__ for kind in kinds)])
    if not isinstance(value, (str, *kinds)):
        raise TypeError(f"The type of keyword '{name}' must be {valid}, but received type {type(value)}.")
    if isinstance(value, str) and value not in ("DEFAULT", "SPREAD"):
        raise ValueError(f"Invalid scheduling_strategy value {value}. Valid values are [{valid}].")


def check_selector(name: str, value: Any) -> None:
    node_labels.parse(name, value)


def check_fallbacks(name: str, value: Any) -> None:
    if not isinstance(value, list):
        raise TypeError(f"The type of keyword '{name}' must be list, but received type {type(value)}.")
    for fallback in value:
        if not isinstance(fallback, dict) or list(fallback) != ["label_selector"]:
            raise ValueError(f"Each element of {name} must be a dict with the one key 'label_selector': {fallback!r}")
        check_selector("label_selector", fallback["label_selector"])


def check_priority(name: str, value: Any) -> None:
    if not isinstance(value, int):
        raise TypeError(f"The type of keyword '{name}' must be int, but received type {type(value)}.")
    if value not in _PRIORITIES:
        raise ValueError(f"The keyword '{name}' must be from {_PRIORITIES[0]} to {_PRIORITIES[-1]}, not {value}.")


def _present(node_id: str) -> str:
    """Code that asks for its own node means the one that it is on, though a replay told it of another."""
    return attached().session.node_id if is_own("node_id", node_id) else node_id
