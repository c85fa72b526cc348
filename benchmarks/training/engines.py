"""The few places where running on Upwell differs from running on Ray."""

import collections
import contextlib
import importlib
from typing import Any


def describe_mode(declared: bool, run_ahead: bool) -> str:
    return f"{'declared' if declared else 'undeclared'}, {'running ahead' if run_ahead else 'not running ahead'}"


class Engine:
    def __init__(self, name: str, declared: bool):
        self.name = name
        self.api: Any = importlib.import_module(name)
        self._declared = declared and name == "upwell"

    def connect(self, run_ahead: bool, **options) -> None:
        self.api.init(**options, **{"run_ahead": run_ahead} if self.name == "upwell" else {})

    def task(self, function, *, deterministic: bool = False, **options):
        """`deterministic` says what is true of the code. The engine is told only in a declared run."""
        if self.name == "ray":
            options.update(max_retries=-1)
        return self._remote(function, deterministic, options)

    def actor(self, cls, *, deterministic: bool = False, **options):
        if self.name == "ray":
            options.update(max_restarts=-1, max_task_retries=-1)
        return self._remote(cls, deterministic, options)

    def near(self, node: str, remote):
        """The same task or actor class, placed on `node` for as long as that lives."""
        strategies = importlib.import_module(f"{self.name}.util.scheduling_strategies")
        return remote.options(scheduling_strategy=strategies.NodeAffinitySchedulingStrategy(node, soft=True))

    def batch(self) -> contextlib.AbstractContextManager:
        """Submissions inside share one wait for the log. Ray has no log to wait for."""
        return self.api.batch() if self.name == "upwell" else contextlib.nullcontext()

    def working_nodes(self) -> dict[str, float]:
        """The CPUs of each living node that has any, by its ID. The nodes of a machine are listed together."""
        machines = collections.defaultdict(dict)
        for node in self.api.nodes():
            if node["Alive"] and (cpus := node["Resources"].get("CPU")):
                machines[node["NodeManagerAddress"]][node["NodeID"]] = cpus
        return {node: cpus for nodes in machines.values() for node, cpus in nodes.items()}

    def _remote(self, target, deterministic: bool, options: dict[str, Any]):
        if deterministic and self._declared:
            options.update(deterministic=True)
        return self.api.remote(**options)(target)
