"""Bundles of resources that are reserved together or not at all, and are reserved anew if their node dies."""

from __future__ import annotations

import functools
import numbers
import pickle
import sys
import time
from typing import Any

from upwell._core import names, node_labels, upcalls
from upwell._core.errors import exception_of
from upwell._core.ids import PlacementGroupID
from upwell._core.objects import get, wait
from upwell._core.process import Membership, attached, process, thread
from upwell._core.ray_libraries import is_library_calling
from upwell._core.recording import replayed, site_of
from upwell._core.submission import pack
from upwell._native import Failure, ObjectRef, Recorder, Template, adopt
from upwell.exceptions import RaySystemError
from upwell.util._feasibility import Bundle, can_never_fit
from upwell.util.scheduling_strategies import PlacementGroupSchedulingStrategy

VALID_PLACEMENT_GROUP_STRATEGIES = {"PACK", "SPREAD", "STRICT_PACK", "STRICT_SPREAD"}

_REBUILD_POLL_S = 0.05
"""Groups that Ray's libraries make in a worker are named, so that they can be found once that has died."""
_INFEASIBLE = site_of("infeasible")
_IS_LATE = site_of("late for a group")


class PlacementGroup:
    """A handle to a placement group. It can be passed around like any value."""

    def __init__(self, id: PlacementGroupID, bundle_cache: list[dict[str, float]] | None = None) -> None:
        self.id = id
        self.bundle_cache = bundle_cache
        self._strategy, self._name = "PACK", ""
        self._parts: list[Bundle] = []
        self._ref: ObjectRef[Any] | None = None
        if not id.is_nil():
            vars(self).update(vars(_made_here().get(id, self)))
            self._ref = self._ref or adopt(id.binary())

    @staticmethod
    def empty() -> PlacementGroup:
        return PlacementGroup(PlacementGroupID.nil())

    @property
    def is_empty(self) -> bool:
        return self.id.is_nil()

    @property
    def bundle_specs(self) -> list[dict[str, float]]:
        return [dict(bundle) for bundle in self.bundle_cache or []]

    @property
    def bundle_count(self) -> int:
        return len(self.bundle_cache or [])

    def ready(self) -> ObjectRef[PlacementGroup]:
        """A ref to this handle, which is ready once the bundles have been reserved."""
        probe = _probe().options(scheduling_strategy=PlacementGroupSchedulingStrategy(self))
        ref: ObjectRef[PlacementGroup] = probe.remote(self)
        return ref

    def wait(self, timeout_seconds: float = 30) -> bool:
        """Whether every bundle was reserved in time. It raises `TaskPlacementGroupRemoved` if the group has ended."""
        deadline = time.monotonic() + timeout_seconds
        while not all(self._layout() or [None]):
            left_s = deadline - time.monotonic()
            if Recorder.decide(_IS_LATE, left_s <= 0) or not (ready := wait([self.ready()], timeout=max(left_s, 0))[0]):
                return False
            get(ready)
            if not all(self._layout() or [None]):  # Some bundles are open, and others are being made anew.
                time.sleep(_REBUILD_POLL_S)
        return True

    def _layout(self) -> list[str | None] | None:
        """The node of each bundle, or None if the group has ended."""
        layout = attached().session.group_layout(self._ref) if self._ref else None
        if isinstance(layout, Failure) and layout.kind not in ("ActorDied", "Expired"):
            raise exception_of(layout)
        return None if isinstance(layout, Failure) else layout

    @staticmethod
    def _of(membership: Membership) -> PlacementGroup:
        return _handle(adopt(membership.id), membership.listing)

    def _membership(self, captures: bool) -> Membership:
        return Membership(self.id.binary(), (self.bundle_specs, self._strategy, self._name, self._parts), captures)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, PlacementGroup) and self.id == other.id

    def __hash__(self) -> int:
        return hash(self.id)

    def __repr__(self) -> str:
        return f"PlacementGroup({self.id.hex()})"


def placement_group(
    bundles: list[dict[str, float]],
    strategy: str | None = "PACK",
    name: str = "",
    lifetime: str | None = None,
    _soft_target_node_id: str | None = None,
    bundle_label_selector: list[dict[str, str]] | None = None,
) -> PlacementGroup:
    """Asks for a group, and returns without waiting for room.

    Args:
        bundles: the resources of each, such as `{"CPU": 2, "GPU": 1}`. A bundle lies on one node.
        strategy: "PACK" and "SPREAD" use as few or as many nodes as they can. "STRICT_PACK" insists on one node, and
            "STRICT_SPREAD" on one for each bundle.
        name: for `get_placement_group`.
        lifetime: "detached" keeps it until it is removed. Otherwise it also ends with its program or, if a detached
            actor made it, once no handle, task or actor refers to it.
        bundle_label_selector: a `label_selector` for each bundle.
    """
    strategy = "PACK" if strategy is None else strategy
    _check_bundles(bundles)
    if strategy not in VALID_PLACEMENT_GROUP_STRATEGIES:
        supported = sorted(VALID_PLACEMENT_GROUP_STRATEGIES)
        raise ValueError(f"Invalid placement group strategy {strategy}. Supported strategies are: {supported}.")
    if lifetime not in (None, "detached"):
        raise ValueError(f"Placement group `lifetime` argument must be either `None` or 'detached'. Got {lifetime}.")
    if _soft_target_node_id is not None:
        raise NotImplementedError("Upwell does not support _soft_target_node_id. Use bundle_label_selector.")
    selectors = bundle_label_selector or [{}] * len(bundles)
    if not isinstance(selectors, list) or [isinstance(each, dict) for each in selectors] != [True] * len(bundles):
        raise ValueError(f"Invalid bundle label selector {selectors}. It must be a list with a dict for each bundle.")

    amounts = [{resource: float(amount) for resource, amount in bundle.items()} for bundle in bundles]
    parts = []
    for bundle, selector in zip(amounts, selectors, strict=True):
        resources, constraints = node_labels.split_off_nodes(bundle)
        parts.append((resources, constraints + node_labels.parse("bundle_label_selector", selector)))
    if (
        not name
        and not lifetime
        and process.is_worker
        and sys._getframe(1).f_globals.get("__name__", "").startswith("ray.")
    ):
        name = names.for_library()
    listing = amounts, strategy, name or "", parts
    claimed = (names.key(names.GROUP, name), pickle.dumps(listing)) if name else None
    template = Template.group(strategy, parts, claimed, lifetime == "detached")
    # The arguments serve only to tell this group from another on a replay.
    ref, claim = attached().session.submit(template, *pack("placement_group", (listing,), {}))
    if claim is not None and not names.is_won(claim):
        raise RaySystemError(f"Failed to create placement group because name {name!r} already exists.")
    group = _handle(ref, listing)
    if not process.is_worker:
        _made_here()[group.id] = group
    elif process.is_script and thread.run and lifetime is None and not is_library_calling():
        process.leftovers.append(functools.partial(remove_placement_group, group))
    return group


def remove_placement_group(placement_group: PlacementGroup) -> None:
    """Frees the bundles. The group's actors die, and its unfinished tasks fail."""
    if not isinstance(placement_group, PlacementGroup):
        raise TypeError(f"remove_placement_group() takes a PlacementGroup, not {type(placement_group)}.")
    if placement_group._ref:
        session = attached().session
        session.get([session.kill(placement_group._ref, False)], None)
        if known := _made_here().get(placement_group.id):
            _made_here()[known.id] = record = PlacementGroup.empty()
            vars(record).update(vars(known), _ref=None)


def get_placement_group(placement_group_name: str) -> PlacementGroup:
    """The living group with this name, in the caller's namespace."""
    if not placement_group_name:
        raise ValueError("Please supply a non-empty value to get_placement_group")
    if found := names.look_up(names.key(names.GROUP, placement_group_name)):
        return _handle(*found)
    raise ValueError(f"Failed to look up placement group with name: {placement_group_name}")


def get_current_placement_group() -> PlacementGroup | None:
    """The group in which the calling task or actor runs."""
    membership = attached().program.group
    return PlacementGroup._of(membership) if membership else None


def placement_group_table(placement_group: PlacementGroup | None = None) -> dict[str, Any]:
    """The state of one group or, by ID, of all that have names or that this driver has made."""
    if placement_group is not None:
        return {} if placement_group.is_empty else _describe(placement_group)
    keys = (names.key(names.GROUP, name, namespace) for namespace, name in names.listed(names.GROUP, True))
    named = [_handle(*found) for found in map(names.look_up, keys) if found]
    return {group.id.hex(): _describe(group) for group in dict.fromkeys([*_made_here().values(), *named])}


def _describe(group: PlacementGroup) -> dict[str, Any]:
    layout = group._layout()
    if layout is None:
        state, progress = "REMOVED", "REMOVED"
    elif all(layout):
        state, progress = "CREATED", "FINISHED"
    else:
        state = "RESCHEDULING" if any(layout) else "PENDING"
        nodes = [node for node in attached().session.describe() if node["alive"]]
        is_infeasible = replayed(_INFEASIBLE, lambda: can_never_fit(group._parts, group._strategy, nodes))
        progress = "INFEASIBLE" if is_infeasible else "NO_RESOURCES"
    return {
        "placement_group_id": group.id.hex(),
        "name": group._name,
        "bundles": dict(enumerate(group.bundle_specs)),
        "bundles_to_node_id": {index: node or "" for index, node in enumerate(layout or [None] * group.bundle_count)},
        "strategy": group._strategy,
        "state": state,
        "stats": {"scheduling_state": progress},
    }


def _check_bundles(bundles: Any) -> None:
    if not isinstance(bundles, list):
        raise ValueError(f"Placement group bundles must be a list, got {type(bundles)}.")

    def is_sound(bundle: Any) -> bool:
        return isinstance(bundle, dict) and all(
            isinstance(name, str) and isinstance(amount, numbers.Real) and float(amount) >= 0
            for name, amount in bundle.items()
        )

    if not bundles or not all(map(is_sound, bundles)):
        raise ValueError(
            f'Bundles must be a non-empty list of resource dictionaries, such as [{{"CPU": 1}}]: {bundles}'
        )
    if not all(any(bundle.values()) for bundle in bundles):
        raise ValueError(f"Bundles cannot be an empty dictionary or resources with only 0 values. Bundles: {bundles}")
    if any("bundle" in bundle for bundle in bundles):
        raise ValueError("The resource `bundle` is reserved for placement groups themselves.")


def _handle(ref: ObjectRef[Any], listing: Any) -> PlacementGroup:
    group = PlacementGroup.empty()
    group.id, group._ref = PlacementGroupID(ref._id), ref
    group.bundle_cache, group._strategy, group._name, group._parts = listing
    return group


def _made_here() -> dict[PlacementGroupID, PlacementGroup]:
    """A driver holds its groups until it removes them, whatever becomes of their handles."""
    return _made_in(attached().program.job)


@functools.lru_cache(maxsize=1)
def _made_in(_job: str) -> dict[PlacementGroupID, PlacementGroup]:
    return {}


def _identity(group: PlacementGroup) -> PlacementGroup:
    return group


@functools.cache
def _probe() -> Any:
    return upcalls.remote(num_cpus=0, name="PlacementGroup.ready")(_identity)
