"""How the members of a `torch.distributed` group find each other. Each shows a *sign* on its machine: the name of a
local socket, which lasts as long as its process."""

from __future__ import annotations

import _socket
import _thread
import contextlib
import enum
import io
import signal
from collections.abc import Callable
from typing import Any, NamedTuple

from upwell._core.objects import get
from upwell._core.process import attached
from upwell._core.recording import Exemption, unrecorded
from upwell._decorator import remote
from upwell._native import Nondeterminism, TaskContext
from upwell._worker.replay import contents
from upwell.exceptions import RayError
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

_ANSWER_TIMEOUT_S = 10.0
_PUBLIC_DIGITS = 16
"""Of a group's token. The rest is known only to its members."""


class State(enum.Enum):
    JOINED = "joined"
    WAITING = "waiting"
    """It is being replayed, and has come to where it joins."""
    CUT_OFF = ""
    """It goes on from a snapshot, without its connections. An earlier release's signs read so too."""


class Seen(NamedTuple):
    state: State
    machine: str


def _prefix(token: str) -> str:
    return f"upwell-group-{token[:_PUBLIC_DIGITS]}-"


class Sign:
    def __init__(self, token: str, rank: int, state: State) -> None:
        self._token, self._rank = token, rank
        self._show(state)
        if state is State.JOINED:
            _thread.start_new_thread(self._await_recall, (self._socket, TaskContext(attached().session)))

    def _show(self, state: State) -> None:
        self._socket = _socket.socket(_socket.AF_UNIX, _socket.SOCK_DGRAM)
        with contextlib.suppress(OSError):
            self._socket.bind(f"\0{_prefix(self._token)}{self._rank}-{state.value}")

    def _await_recall(self, socket: _socket.socket, task_context: TaskContext) -> None:
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        Nondeterminism.set_exemption(Exemption.ALL)
        with unrecorded(), contextlib.suppress(OSError):
            while socket is self._socket:
                if socket.recv(len(self._token)) == self._token.encode():
                    task_context.report_outdated()

    def cut_off(self) -> None:
        self.remove()
        self._show(State.CUT_OFF)

    def remove(self) -> None:
        with contextlib.suppress(OSError):
            self._socket.shutdown(_socket.SHUT_RDWR)  # Or a thread that waits on it would keep its name.
        self._socket.close()

    def before_snapshot(self) -> list[int]:
        return [self._socket.fileno()]

    def after_snapshot(self, *, is_restored: bool) -> None:
        if is_restored:
            self._show(State.CUT_OFF)


def find_members(prefix: str) -> list[str]:
    with unrecorded(), io.FileIO("/proc/net/unix") as table:
        return [rest.split()[0].decode() for rest in table.readall().split(prefix.encode())[1:]]


def recall_members(token: str) -> None:
    with unrecorded(), contextlib.closing(_socket.socket(_socket.AF_UNIX, _socket.SOCK_DGRAM)) as sender:
        for name in find_members(_prefix(token)):
            with contextlib.suppress(OSError):
                sender.sendto(token.encode(), _socket.MSG_DONTWAIT, f"\0{_prefix(token)}{name}")


def survey(token: str) -> dict[int, Seen]:
    """By rank."""
    answers = _ask_every_machine(find_members, _prefix(token)).items()
    signs = [(*name.partition("-"), machine) for machine, names in answers for name in names]
    return {int(rank): Seen(State(state), machine) for rank, _, state, machine in signs}


def recall(token: str) -> None:
    """Has each member that has joined give its worker up, and so be replayed."""
    _ask_every_machine(recall_members, token)


def this_machine() -> str:
    session = attached().session
    return next((str(it["machine"]) for it in session.members() if it["id"] == session.node_id), "")


def _ask_every_machine(function: Callable[[str], Any], argument: str) -> dict[str, Any]:
    def ask() -> dict[str, Any]:
        nodes = {str(node["machine"]): node["id"] for node in attached().session.members() if node["alive"]}
        task, answers = remote(num_cpus=0, max_retries=0)(function), {}
        places = [NodeAffinitySchedulingStrategy(node, soft=True) for node in nodes.values()]
        refs = [task.options(scheduling_strategy=place).remote(argument) for place in places]
        for machine, ref in zip(nodes, refs, strict=True):
            with contextlib.suppress(RayError):
                answers[machine] = get(ref, timeout=_ANSWER_TIMEOUT_S)
        return answers

    return contents.apart(ask)
