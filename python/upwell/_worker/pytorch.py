"""PyTorch's global state. Each worker imports it for itself, when and if its code does, since it starts threads."""

from __future__ import annotations

import functools
import importlib.util
import sys
from collections.abc import Callable
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any

from upwell._process import thread

_SEED_MODULUS = 2**61 - 1  # A prime, so that every part of a longer number counts.

_seed = 0


class _Watcher:
    """Finds nothing itself, but learns when PyTorch has been imported."""

    def find_spec(self, name: str, path: object, target: object = None) -> ModuleSpec | None:
        if name != "torch":
            return None
        sys.meta_path.remove(self)
        try:
            spec: Any = importlib.util.find_spec(name)
        finally:
            sys.meta_path.insert(0, self)
        if spec and spec.origin:
            spec.loader.exec_module = functools.partial(_import, spec.loader.exec_module)
        return spec  # type: ignore[no-any-return]


def watch_for_import() -> None:
    sys.meta_path.insert(0, _Watcher())


def _import(execute: Callable[[ModuleType], None], torch: ModuleType) -> None:
    execute(torch)
    torch.default_generator.manual_seed(_seed)
    if thread.attachment:
        thread.attachment.session.keep_children_apart()


def seed(entropy: int) -> None:
    """Takes effect now, or when it is imported."""
    global _seed
    _seed = entropy % _SEED_MODULUS
    if torch := sys.modules.get("torch"):
        torch.default_generator.manual_seed(_seed)


def save() -> Any:
    if not (torch := sys.modules.get("torch")):
        return _seed
    gpus = torch.cuda.get_rng_state_all() if torch.cuda.is_initialized() else []
    return torch.get_rng_state(), gpus, torch.get_default_dtype(), torch.is_grad_enabled(), torch.get_num_threads()


def restore(saved: Any) -> None:
    if not isinstance(saved, tuple):
        return seed(saved)
    torch, (cpu, gpus, dtype, is_grad_enabled, threads) = sys.modules["torch"], saved
    torch.set_rng_state(cpu)
    torch.cuda.set_rng_state_all(gpus)
    torch.set_default_dtype(dtype)
    torch.set_grad_enabled(is_grad_enabled)
    torch.set_num_threads(threads)
