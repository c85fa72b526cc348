"""The keywords of `@remote(...)`, `.options(...)` and `@method(...)`."""

from __future__ import annotations

import copy
import math
import numbers
from collections.abc import Callable
from typing import Any, NamedTuple

from upwell._core import environments
from upwell._remote import placement
from upwell.util.placement_group import PlacementGroup

Options = dict[str, Any]
_Check = Callable[[str, Any], None]

DEFAULT_RETRIES = 3
_SMALLEST_AMOUNT = 0.0001


def _instance(*kinds: type) -> _Check:
    def check(name: str, value: Any) -> None:
        if not isinstance(value, kinds):
            expected = " or ".join(kind.__name__ for kind in kinds)
            raise TypeError(f"The type of keyword '{name}' must be {expected}, but received type {type(value)}.")

    return check


def _at_least(least: int) -> _Check:
    def check(name: str, value: Any) -> None:
        _instance(int)(name, value)
        if value < least:
            accepted = {-1: "None, 0, -1 or ", 0: "None, 0 or "}.get(least, "")
            raise ValueError(f"The keyword '{name}' only accepts {accepted}a positive integer, not {value}.")

    return check


def _one_of(*choices: str) -> _Check:
    def check(name: str, value: Any) -> None:
        if value not in choices:
            raise ValueError(f"The keyword '{name}' must be one of {choices}, not {value!r}.")

    return check


def _only(*harmless: Any) -> _Check:
    """For a feature of Ray's that we lack. The values that leave it off are fine."""

    def check(name: str, value: Any) -> None:
        if value not in harmless:
            raise NotImplementedError(f"Upwell does not support the option {name}={value!r}.")

    return check


def check_amount(name: str, value: Any) -> None:
    _instance(numbers.Real)(name, value)
    if not (value == 0 or _SMALLEST_AMOUNT <= value < math.inf):
        raise ValueError(f"The quantity of '{name}' must be 0, or at least {_SMALLEST_AMOUNT}, not {value}.")


def check_resources(name: str, value: Any) -> None:
    _instance(dict)(name, value)
    for resource, amount in value.items():
        _instance(str)(f"{name}' key", resource)
        if resource in ("CPU", "GPU"):
            raise ValueError(f"Use the 'num_cpus' and 'num_gpus' keywords instead of 'CPU' and 'GPU' in '{name}'.")
        if resource in ("memory", "object_store_memory"):
            raise ValueError(f"'{resource}' is a keyword of its own, and must not be in '{name}'.")
        if resource == "bundle":
            raise ValueError("The resource should not include `bundle`, which is reserved for placement groups.")
        check_amount(resource, amount)


def _check_gpus(name: str, value: Any) -> None:
    check_amount(name, value)
    if value > 1 and value % 1:
        raise ValueError(f"GPU resource quantities >1 must be whole numbers. The quantity {value} is invalid.")


def _check_returns(name: str, value: Any) -> None:
    (_one_of("dynamic", "streaming") if isinstance(value, str) else _at_least(0))(name, value)


def _check_retry_exceptions(name: str, value: Any) -> None:
    _instance(bool, list, tuple)(name, value)
    if not isinstance(value, bool) and not all(
        isinstance(each, type) and issubclass(each, Exception) for each in value
    ):
        raise ValueError(f"{name} must be either a boolean or a list of exceptions.")


def _check_backpressure(name: str, value: Any) -> None:
    _at_least(-1)(name, value)
    if value == 0:
        raise ValueError(f"{name}=0 is not allowed. Use a value > 0, or -1 to disable this feature.")


def _check_groups(name: str, value: Any) -> None:
    if value != []:
        _instance(dict)(name, value)
        for group, size in value.items():
            _instance(str)(f"{name}' key", group)
            _at_least(1)(name, size)


def _check_name(name: str, value: Any) -> None:
    _instance(str)(name, value)
    if not value:
        raise ValueError(f"An actor's {name} cannot be an empty string.")


def _copied(value: Any) -> Any:
    """Its giver may go on to change it. Only the containers are copied, since it may hold a module."""
    if isinstance(value, dict):
        value = copy.copy(value)
        dict.update(value, {key: _copied(each) for key, each in value.items()})
    return list(map(_copied, value)) if type(value) is list else value


class Vocabulary(NamedTuple):
    subject: str
    checks: dict[str, _Check]

    def merge(self, base: Options, changes: Options) -> Options:
        """Checks `changes`, and lays them over `base`. None stands for the default."""
        for name, value in changes.items():
            if name not in self.checks:
                raise ValueError(
                    f"Invalid option keyword {name} for {self.subject}. Valid ones are {sorted(self.checks)}."
                )
            if value is not None:
                self.checks[name](name, value)
        if changes.get("placement_group", True) is None:  # Alone among options, it then means more than its default.
            changes = changes | {"placement_group": PlacementGroup.empty()}
        if changes.get("runtime_env"):
            changes = changes | {"runtime_env": environments.with_requirements_read(changes["runtime_env"])}
        return {name: value for name, value in (base | _copied(changes)).items() if value is not None}


_EVERYWHERE: dict[str, _Check] = {"enable_task_events": _instance(bool), "_labels": _instance(dict)}
_PLACED: dict[str, _Check] = _EVERYWHERE | {
    # Gains fewer waits and copies: at ae854e6 the main job kept 58.6% of the cores useful, not 49.5%. Off because only
    # the author can know that it is true. Turn it on for seeded code that reads no clock, file or GPU. See
    # journal/cost-of-the-fixes.md.
    "deterministic": _instance(bool),
    "memory": check_amount,
    "num_cpus": check_amount,
    "num_gpus": _check_gpus,
    # "warn" gains work that goes on when its replay differs; there is nothing to measure. Off because its result or
    # state then mixes two runs. Choose it where nearly the same will do. See journal/divergence.md.
    "on_divergence": _one_of("fail", "warn"),
    "resources": check_resources,
    "scheduling_strategy": placement.check_strategy,
    "accelerator_type": _instance(str),
    "fallback_strategy": placement.check_fallbacks,
    "label_selector": placement.check_selector,
    "placement_group": _instance(str, PlacementGroup),
    "placement_group_bundle_index": _instance(int),
    "placement_group_capture_child_tasks": _instance(bool),
    "priority": placement.check_priority,
    "runtime_env": environments.check,
}
_CALLED: dict[str, _Check] = _EVERYWHERE | {
    "name": _instance(str),
    "num_returns": _check_returns,
    # Gains another try after a passing error; not measured. Off, as in Ray, because most errors recur and each try has
    # its effects. Turn it on for code that is safe to repeat. The journal has no entry on it.
    "retry_exceptions": _check_retry_exceptions,
    "_generator_backpressure_num_objects": _check_backpressure,
}

TASK = Vocabulary(
    "remote functions",
    _PLACED
    | _CALLED
    | {
        # "every_output" gains a task that goes on after a failure though no replay could repeat it. Off because each
        # call, item and side effect then waits for a snapshot. Choose it for a task that has raised
        # NondeterminismError. See journal/raising-on-divergence.md.
        "checkpoint": _one_of("auto", "every_output"),
        "max_retries": _at_least(-1),
        "max_calls": _at_least(0),
    },
)
METHOD = Vocabulary(
    "actor methods",
    _CALLED | {"concurrency_group": _instance(str), "max_task_retries": _at_least(-1), "tensor_transport": _only()},
)
ACTOR = Vocabulary(
    "actors",
    _PLACED
    | {
        # None of the last four is the default:
        # - "every_call" gains an actor that is never replayed. Each reply then waits for a snapshot; neither was
        #   measured apart. Choose it if the actor reads a device, or `rdtsc` in compiled-on-the-fly code. See
        #   journal/bugs/R1406-processors-counter-and-generator.md.
        # - "pickle_every_call" does the same with pickles, and so has the gain and the risk of the next.
        # - "pickle" gains checkpoints of kilobytes, not about 9 MB: on narrow links a death stalled a simulator for 5
        #   to 6 s, not 12 to 14. But it can silently lose what a pickle does not hold. Choose it if all the state is
        #   plain data. See journal/bugs/K4-pickle-is-trusted.md.
        # - "snapshot" gains an actor that is never trusted to a pickle; not measured. One that no image can hold then
        #   keeps all its calls. Choose it if a pickle would miss some state. See journal/process-images.md.
        "checkpoint": _one_of("auto", "every_call", "pickle", "pickle_every_call", "snapshot"),
        "get_if_exists": _instance(bool),
        "lifetime": _one_of("detached", "non_detached"),
        "max_restarts": _at_least(-1),
        "max_task_retries": _at_least(-1),
        "name": _check_name,
        "namespace": _check_name,
        # "restart" gains an actor with no history or checkpoints; the saving was not measured. Off because a failure
        # then loses its state. Choose it for code that recovers by itself. See journal/divergence.md.
        "recovery": _one_of("replay", "restart"),
        "object_store_memory": check_amount,  # Values spill to disk, so there is nothing to reserve.
        "allow_out_of_order_execution": _instance(bool),
        "concurrency_groups": _check_groups,
        "enable_tensor_transport": _only(False),
        "max_concurrency": _at_least(0),
        "max_pending_calls": _at_least(-1),
    },
)
