"""Reads and writes what PyTorch, MuJoCo, Matplotlib and SQLite keep for the whole process."""

from __future__ import annotations

import contextlib
import functools
import re
import sys
from collections.abc import Callable
from typing import Any

_Switch = tuple[Callable[[], Any], Callable[[Any], Any]]
_HOOKED = "torch.nn.modules.module", "torch.optim.optimizer"
_PRECISIONS = [("generic", "all")] + [
    (backend, operation) for backend in ("cuda", "mkldnn") for operation in ("all", "matmul", "conv", "rnn")
]


@functools.cache
def _switches(torch: Any) -> dict[str, _Switch]:
    """In the order in which they are set, since an earlier one may move later ones.

    Most are found by their names, so that those of a later version are held too.
    """
    native, found = torch._C, {}
    for getter in sorted(vars(native), key=lambda name: "float32_matmul_precision" not in name):
        setter = re.sub(r"^_get_", "_set_", re.sub(r"^_get_(\w+)_sdp_enabled$", r"_set_sdp_use_\1", getter))
        if setter != getter and hasattr(native, setter):
            found[getter] = getattr(native, getter), getattr(native, setter)
    found.pop("_get_thread_name", None)
    with contextlib.suppress(AttributeError):
        for key in _PRECISIONS:
            read, write = native._get_fp32_precision_getter, native._set_fp32_precision_setter
            found[".".join(key)] = functools.partial(read, *key), functools.partial(write, *key)
    for device in "cpu", "cuda":
        for getter, setter in (
            ("is_autocast_enabled", "set_autocast_enabled"),
            ("get_autocast_dtype", "set_autocast_dtype"),
        ):
            if hasattr(torch, getter):
                read, write = getattr(torch, getter), getattr(torch, setter)
                found[f"{getter}.{device}"] = functools.partial(read, device), functools.partial(write, device)
    distribution = torch.distributions.Distribution
    found |= {
        "warn_only": (
            torch.is_deterministic_algorithms_warn_only_enabled,
            lambda it: native._set_deterministic_algorithms(native._get_deterministic_algorithms(), warn_only=it),
        ),
        "anomaly": (
            lambda: (torch.is_anomaly_enabled(), torch.is_anomaly_check_nan_enabled()),
            torch.set_anomaly_enabled,
        ),
        "flush_denormal": (lambda: sys.float_info.min / 2 == 0, torch.set_flush_denormal),
        "device": (
            lambda: str(torch._GLOBAL_DEVICE_CONTEXT.device_context.device),
            torch.set_default_device,
        ),
        "validate_args": (lambda: distribution._validate_args, distribution.set_default_validate_args),
    }
    return found


def _position_of(read: Callable[[], Any]) -> Any:
    """None if it wants arguments, is unset, or is no mere setting."""
    try:
        value = read()
    except (TypeError, RuntimeError, AttributeError):
        return None
    is_plain = type(value) in (bool, int, float, str, tuple, list, sys.modules["torch"].dtype)
    return value if is_plain or hasattr(type(value), "__members__") else None


def read_pytorch(torch: Any) -> dict[str, Any]:
    return {name: value for name, (read, _) in _switches(torch).items() if (value := _position_of(read)) is not None}


def write_pytorch(torch: Any, saved: dict[str, Any]) -> None:
    for name, (read, write) in _switches(torch).items():
        if name in saved and _position_of(read) != saved[name]:
            write(*saved[name]) if type(saved[name]) is tuple else write(saved[name])


@functools.cache
def global_hooks(_torch: Any) -> list[tuple[str, str]]:
    """The modules and the names of the variables that hold those of all layers and of all optimizers."""
    return [(module, name) for module in _HOOKED for name in vars(sys.modules[module]) if name.startswith("_global_")]


def read_hooks(torch: Any) -> tuple[int, dict[tuple[str, str], Any]]:
    """With the key of the next hook, of any kind. It would otherwise take the place of an old one."""
    tables = {(module, name): getattr(sys.modules[module], name) for module, name in global_hooks(torch)}
    copies = {place: dict(it) if isinstance(it, dict) else it for place, it in tables.items() if it}
    return torch.utils.hooks.RemovableHandle.next_id, copies


def write_hooks(torch: Any, saved: tuple[int, dict[tuple[str, str], Any]]) -> None:
    handles = torch.utils.hooks.RemovableHandle
    handles.next_id = max(handles.next_id, saved[0])
    for (module, name), value in saved[1].items():
        variables = vars(sys.modules[module])
        variables[name].update(value) if isinstance(value, dict) else variables.update({name: value})


def read_callbacks(mujoco: Any) -> dict[str, Any]:
    kinds = [name.removeprefix("get_") for name in vars(mujoco._callbacks) if name.startswith("get_mjcb_")]
    return {kind: callback for kind in kinds if (callback := getattr(mujoco, f"get_{kind}")())}


def write_callbacks(mujoco: Any, saved: dict[str, Any]) -> None:
    for kind, callback in saved.items():
        getattr(mujoco, f"set_{kind}")(callback)


def read_rc_params(matplotlib: Any) -> dict[str, Any]:
    """As a plain dict, since asking it for a backend would choose one."""
    first = dict(dict.items(matplotlib.rcParamsOrig))
    return {
        name: it for name, it in dict.items(matplotlib.rcParams) if type(it) is not object and it != first.get(name)
    }


class _Figures(list[Any]):
    def __ne__(self, other: object) -> bool:
        """The same figures may have been drawn on."""
        return bool(self or other)


def read_figures(pyplot: Any) -> list[tuple[int, Any]]:
    """Those that are open, with their numbers. The last is the current one."""
    return _Figures((number, it.canvas.figure) for number, it in pyplot._pylab_helpers.Gcf.figs.items())


def write_figures(pyplot: Any, figures: list[tuple[int, Any]]) -> None:
    """Each has opened itself as it was unpickled, but under any number."""
    managers = pyplot._pylab_helpers.Gcf.figs
    managers.clear()
    for number, figure in figures:
        managers[number] = figure.canvas.manager
        managers[number].num = number
        vars(figure).update({name: number for name in ("number", "_number") if name in vars(figure)})


def read_sqlite_types(sqlite3: Any) -> tuple[dict[Any, Any], ...]:
    return tuple(
        {key: it for key, it in table.items() if getattr(it, "__module__", None) != "sqlite3.dbapi2"}
        for table in (sqlite3.adapters, sqlite3.converters)
    )


def write_sqlite_types(sqlite3: Any, saved: tuple[dict[Any, Any], ...]) -> None:
    adapters, converters = saved
    for (kind, _), adapter in adapters.items():
        sqlite3.register_adapter(kind, adapter)
    sqlite3.converters.update(converters)
