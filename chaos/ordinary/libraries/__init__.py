"""Workloads on real libraries. A case, such as `Hdf5Buffer-task-node`, is one of them, a host and a plan of faults."""

from fnmatch import fnmatchcase
from importlib import import_module
from itertools import product

from chaos.ordinary.libraries.workload import Workload

HOSTS = ["actor", "async", "threaded", "task", "generator"]
PLANS = ["worker", "node", "freeze", "storm", "siege"]
_MODULES = ["arrays", "calls", "children", "databases", "logs", "models", "sockets", "tables", "threads"]


def workloads() -> dict[str, type[Workload]]:
    modules = [import_module(f"{__name__}.{name}") for name in _MODULES]
    return {
        name: kind
        for module in modules
        for name, kind in vars(module).items()
        if isinstance(kind, type) and issubclass(kind, Workload) and kind.__module__ == module.__name__
    }


def cases(patterns: list[str]) -> list[str]:
    names = map("-".join, product(workloads(), HOSTS, PLANS))
    return [name for name in names if any(fnmatchcase(name, pattern) for pattern in patterns)]


def is_case(name: str) -> bool:
    return "-" in name
