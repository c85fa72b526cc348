"""A `torch.distributed` group can be formed again only if all of its members are replayed together.

So each group has a token, and a process that has joined it shows that on its machine for as long as it lives. A replay
that finds another member still showing it would wait for that in vain, and raises instead.
"""

from __future__ import annotations

import _socket
import contextlib
import io
import os
import sys
import time
from typing import Any

from upwell._core.objects import get
from upwell._core.process import attached, process
from upwell._core.recording import recall, record, site_of, unrecorded
from upwell._decorator import remote
from upwell._native import Nondeterminism, Recorder
from upwell._worker.effects.files import questions
from upwell._worker.replay import children, contents, outside
from upwell.exceptions import RayError
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

_SITE = site_of("process group")
_MODULE = "torch.distributed.distributed_c10d"
_LOOKS, _LOOK_GAP_S = 6, 0.5
"""The others may be dying of the same cause."""
_ANSWER_TIMEOUT_S = 10.0


def install() -> None:
    questions.replace_all({_MODULE: "init_process_group"}, _adapt)


def _adapt(real: Any, _name: str) -> Any:
    def init_process_group(*args: Any, **keywords: Any) -> Any:
        Nondeterminism.excuse_connections()
        if not Recorder.is_recording() or children.is_child:
            return real(*args, **keywords)
        if past := recall(_SITE):
            _refuse_if_others_live(*past[0])
        result, module = real(*args, **keywords), sys.modules[_MODULE]
        with unrecorded():
            proposed, rank = os.urandom(8).hex(), module.get_rank()
            token = past[0][0] if past else proposed
            with contextlib.suppress(AttributeError, RuntimeError):  # MPI's has no store, and a host may have left.
                token = module._get_default_store().compare_set("upwell/token", "", token).decode()
            process.snapshot_hooks.append(_Sign(f"{_prefix(token)}{rank}"))
        if not past:
            record(_SITE, (token, rank))
            outside.save()
        return result

    return init_process_group


def _prefix(token: str) -> str:
    return f"upwell-group-{token}-"


class _Sign:
    """The name of a local socket, which nobody can connect to."""

    def __init__(self, name: str) -> None:
        self._name = name
        self.after_snapshot(is_restored=True)

    def before_snapshot(self) -> list[int]:
        return [self._socket.fileno()]

    def after_snapshot(self, *, is_restored: bool) -> None:
        if is_restored:
            self._socket = _socket.socket(_socket.AF_UNIX)
            with contextlib.suppress(OSError):
                self._socket.bind(f"\0{self._name}")


def find_members(prefix: str) -> set[int]:
    with unrecorded(), io.FileIO("/proc/net/unix") as table:
        return {int(rest.split()[0]) for rest in table.readall().split(prefix.encode())[1:]}


def _living_ranks(token: str) -> set[int]:
    nodes = {node["machine"]: node["id"] for node in attached().session.members() if node["alive"]}
    task, ranks = remote(num_cpus=0, max_retries=0)(find_members), set[int]()
    places = [NodeAffinitySchedulingStrategy(node, soft=True) for node in nodes.values()]
    for answer in [task.options(scheduling_strategy=place).remote(_prefix(token)) for place in places]:
        with contextlib.suppress(RayError):
            ranks |= get(answer, timeout=_ANSWER_TIMEOUT_S)
    return ranks


def _refuse_if_others_live(token: str, rank: int) -> None:
    with unrecorded():
        for _ in range(_LOOKS):
            if not (others := contents.apart(lambda: _living_ranks(token)) - {rank}):
                return
            time.sleep(_LOOK_GAP_S)
    raise RuntimeError(
        f"Rank {rank} of a torch.distributed group has been lost, and cannot join it again while rank {min(others)} "
        "lives. Make all of its members anew."
    )
