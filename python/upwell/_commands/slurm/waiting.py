"""How the tasks of a step wait for each other."""

from __future__ import annotations

import json
import subprocess
import time
from collections.abc import Callable
from typing import Any, TypeVar

from upwell._commands.slurm import LaunchError
from upwell._commands.slurm.node import UPWELL

WATCH_POLL_S = 2
"""Every machine asks the file server this often."""
_ADDRESS_ENDPOINTS = 8
_START_LIMIT_S = 300
_START_POLL_S = 0.2

T = TypeVar("T")


def until(condition: Callable[[], T | None], complaint: str) -> T:
    """It counts its own tries, so that time for which the job is suspended does not count."""
    for _ in range(int(_START_LIMIT_S / _START_POLL_S)):
        if (value := condition()) is not None:
            return value
        time.sleep(_START_POLL_S)
    raise LaunchError(complaint)


def ready_nodes(address: str, count: int) -> list[dict[str, Any]] | None:
    """As `upwell status` has them, if there are so many."""
    asked = subprocess.run([*UPWELL, "status", "--json", "--address", address], capture_output=True)
    nodes = json.loads(asked.stdout)["nodes"] if asked.returncode == 0 else []
    ready = [node for node in nodes if node["state"] == "ready"]
    return ready if len(ready) >= count else None


def address_of(nodes: list[dict[str, Any]], fingerprint: str) -> str:
    return f"{','.join(node['endpoint'] for node in nodes[:_ADDRESS_ENDPOINTS])}/{fingerprint}"
