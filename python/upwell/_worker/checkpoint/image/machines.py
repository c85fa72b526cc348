"""Asks other machines whether they could restore an image, before a history is given up for it."""

from __future__ import annotations

import functools
import os
import random
import time
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Any, NamedTuple

from upwell import _native
from upwell._core.objects import get
from upwell._core.recording import unrecorded
from upwell._decorator import remote
from upwell.exceptions import RayError
from upwell.runtime_context import get_runtime_context
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

if TYPE_CHECKING:
    from upwell._native import Session

_OTHER_COPIES = 2
_LARGE_CLUSTER_MACHINES = 200
"""One of these has a copy more."""
_MAX_ASKED = 12
_TIMEOUT_S = 10.0
_TRUSTED_FOR_S = 600.0


class Needs(NamedTuple):
    """What the work item needs of a machine, beside what its image does."""

    resources: dict[str, float]
    made: list[str]
    """Files and folders that it has made, and may come back to."""
    carried: list[str]
    """Those that it has open or mapped, and that a restore would put back."""
    installed: Callable[[], list[str]] = list
    """Gives those that a restore would install, with its `runtime_env`."""


class _Agreement(NamedTuple):
    requirements: bytes
    folders: set[str]
    until_s: float

    def covers(self, requirements: bytes, folders: set[str]) -> bool:
        is_fresh = time.monotonic() < self.until_s
        return is_fresh and folders == self.folders and _native.have_same_needs(requirements, self.requirements)


@unrecorded()
def check_snapshot(node: str, requirements: bytes, made: dict[str, int], carried: Sequence[str] = ()) -> list[str]:
    if get_runtime_context().get_node_id() != node:
        raise ConnectionError(f"node {node} is down")
    _native.cache_libraries(requirements)
    absent = [path for path, inode in made.items() if _inode_of(path) != inode]
    lacks = _native.image_lacks(requirements, [(path, os.devnull) for path in carried])
    return lacks + [f"{path}, which it made in no shared folder" for path in absent[:1]]


def _inode_of(path: str) -> int | None:
    try:
        return os.lstat(path).st_ino
    except OSError:
        return None


@functools.cache
def _task() -> Any:
    return remote(num_cpus=0, max_retries=0)(check_snapshot)


class Machines:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._agreed: _Agreement | None = None
        self._rounds = 0
        self.last_objection: str | None = None

    def forget_answers(self) -> None:
        self._agreed = self.last_objection = None

    def note_agreement(self, requirements: bytes, folders: set[str]) -> None:
        self._agreed = _Agreement(requirements, folders, time.monotonic() + _TRUSTED_FOR_S)

    def objection(self, requirements: bytes, needs: Needs) -> str | None:
        """None if as many machines could take it as hold copies of it, or all that could run its work item at all."""
        made = {path: inode for path in needs.made if (inode := _inode_of(path))}
        folders = set(map(os.path.dirname, made))
        if self._agreed and self._agreed.covers(requirements, folders):
            return None
        _native.cache_libraries(requirements)
        carried = [*needs.carried, *needs.installed()]
        others = self._one_node_of_each_other(needs.resources)
        wanted = min(len(others), _OTHER_COPIES + (len(others) + 1 >= _LARGE_CLUSTER_MACHINES))
        # A node's workers begin with the same machines, since each other one costs it a connection.
        chooser, self._rounds = random.Random(f"{self._session.node_id} {self._rounds}"), self._rounds + 1
        unasked, objection = chooser.sample(sorted(others), min(len(others), _MAX_ASKED)), None
        while wanted and unasked:
            asked, unasked = unasked[:wanted], unasked[wanted:]
            answers = [self._ask(others[machine], requirements, made, carried) for machine in asked]
            for machine, answer in zip(asked, answers, strict=True):
                try:
                    lacks = get(answer, timeout=_TIMEOUT_S)
                except RayError as error:
                    raise TimeoutError(f"{machine} did not say whether it could restore it") from error
                wanted -= not lacks
                objection = (
                    f"too few machines could restore it: {machine} lacks {', '.join(lacks)}" if lacks else objection
                )
        if wanted and any(_inode_of(path) != inode for path, inode in made.items()):
            raise InterruptedError("its files changed while other machines were looking for them")
        if wanted:
            self.last_objection = objection
            return objection
        self.note_agreement(requirements, folders)
        return None

    def _one_node_of_each_other(self, needs: dict[str, float]) -> dict[str, str]:
        nodes = [node for node in self._session.members() if node["alive"]]
        here = {node["machine"] for node in nodes if node["id"] == self._session.node_id}
        return {
            node["machine"]: node["id"]
            for node in nodes
            if node["machine"] not in here
            and node["resources"].get("CPU")
            and all(node["resources"].get(name, 0) >= amount for name, amount in needs.items())
        }

    def _ask(self, node: str, *question: Any) -> Any:
        # A pinned task would wait for a dead node for ever, and keep its program alive.
        strategy = NodeAffinitySchedulingStrategy(node, soft=True)
        return _task().options(scheduling_strategy=strategy).remote(node, *question)
