"""A `torch.distributed` group can be formed again only if all of its members are replayed together.

So a replay has the living members give their workers up, as one does by itself whose collective has failed for the
loss. Where the whole group cannot come back, the lost member goes on from its last output snapshot, without its
connections.
"""

from __future__ import annotations

import contextlib
import functools
import json
import os
import re
import sys
import time
from typing import TYPE_CHECKING, Any, NamedTuple

from upwell._core.process import attached, process
from upwell._core.recording import recall, record, site_of, unrecorded
from upwell._native import Nondeterminism, Recorder, TaskContext, adopt
from upwell._worker.effects.files import questions
from upwell._worker.effects.processes import group_signs
from upwell._worker.effects.processes.group_signs import Seen, Sign, State
from upwell._worker.replay import children, contents, outside
from upwell.actor import ActorHandle

if TYPE_CHECKING:
    from upwell._native import ObjectRef

_SITE = site_of("process group")
_MODULE = "torch.distributed.distributed_c10d"
_WAITS = {
    "torch.distributed": "monitored_barrier _broadcast_coalesced _verify_params_across_processes",
    "torch.distributed:Work": "wait",
    "torch.distributed:Reducer": "_rebuild_buckets",
    "torch.futures:Future": "wait value",
    "torch:_C:Future": "wait value",
    "torch.autograd": "backward",
}
"""Where a collective's error first comes to Python."""
_POLLS = {"torch.distributed:Work": "is_completed", "torch.futures:Future": "done", "torch:_C:Future": "done"}
"""These are true for a collective that has failed too."""
_LOOKS, _LOOK_GAP_S = 6, 0.5
"""The others may be dying of the same cause."""
_MEETING_S = 10.0
_PATIENCE_S = 60.0
"""For so long living members wait for a lost one, which may have no room anywhere."""
_LOST_PEER = re.compile(r"(closed|reset) by peer|Broken pipe|Connection was likely closed|remote process exited")


class _Group(NamedTuple):
    token: str
    rank: int
    actors: tuple[str, ...] = ()
    """Their IDs, by rank. It is empty unless every member is an actor that is replayed from its constructor."""
    host: str | None = None
    """The machine on which the others look for rank 0, unless any will do."""


_joined: list[tuple[_Group, Sign]] = []


def install() -> None:
    questions.replace_all({_MODULE: "init_process_group"}, _adapt)
    questions.replace_all({_MODULE: "destroy_process_group"}, _leaving)


@functools.cache
def _guard_waits() -> None:
    """The program may catch the error of a lost peer, and show what no replay of the group would do again."""

    def guard(real: Any, _name: str) -> Any:
        def wait(*args: Any, **keywords: Any) -> Any:
            try:
                return real(*args, **keywords)
            except RuntimeError as error:
                replay_if_member_is_lost(error)
                raise

        return wait

    def guard_poll(real: Any, _name: str) -> Any:
        def poll(work: Any) -> Any:
            if has_ended := real(work):
                with contextlib.suppress(Exception):  # To wait twice for a send itself would wait for the next.
                    (work.get_future() if hasattr(work, "get_future") else work).wait()
            return has_ended

        return poll

    questions.replace_all(_WAITS, guard)
    questions.replace_all(_POLLS, guard_poll)


def _adapt(real: Any, _name: str) -> Any:
    def init_process_group(*args: Any, **keywords: Any) -> Any:
        Nondeterminism.exempt_connections()
        if not Recorder.is_recording() or children.is_child:
            return real(*args, **keywords)
        past = _Group(*entry[0]) if (entry := recall(_SITE)) else None
        with contextlib.ExitStack() as stack:
            if past:
                with unrecorded():
                    stack.callback(unrecorded()(Sign(past.token, past.rank, State.WAITING).remove))
                    _gather(past)
            result = real(*args, **keywords)
            with unrecorded():
                group = _meet(sys.modules[_MODULE], past.token if past else os.urandom(16).hex())
                _joined.append((group, sign := Sign(group.token, group.rank, State.JOINED)))
                process.snapshot_hooks.append(sign)
                if group.actors:
                    _guard_waits()
        if not past:
            record(_SITE, tuple(group))
            outside.save()
        return result

    return init_process_group


def _leaving(real: Any, _name: str) -> Any:
    """With no connections it may have checkpoints, and so could not be replayed with the others."""

    def destroy_process_group(*args: Any, **keywords: Any) -> Any:
        result = real(*args, **keywords)
        if _joined and not (children.is_child or sys.modules[_MODULE].is_initialized()):
            with unrecorded():
                _joined.pop()[1].cut_off()
        return result

    return destroy_process_group


def _meet(module: Any, token: str) -> _Group:
    actor, rank = process.actor, module.get_rank()
    is_replayed = actor and not (process.is_script or actor.keeps_no_history() or actor.uses_pickles())
    with contextlib.suppress(AttributeError, RuntimeError):  # MPI's has no store, and a host may have left.
        store = module._get_default_store()
        token = store.compare_set("upwell/token", "", token).decode()
        store.set(
            f"upwell/{rank}", json.dumps([actor.id.hex() if actor and is_replayed else "", group_signs.this_machine()])
        )
        if is_replayed and (members := _members_in(store, module.get_world_size())) and all(it[0] for it in members):
            while hasattr(store, "underlying_store"):
                store = store.underlying_store
            is_anywhere = getattr(store, "host", "localhost") in ("localhost", "127.0.0.1", "::1")
            return _Group(token, rank, tuple(it[0] for it in members), None if is_anywhere else members[0][1])
    return _Group(token, rank)


def _members_in(store: Any, size: int) -> list[Any]:
    """None are known if one has not said who it is, as a driver does not."""
    keys, end_s = [f"upwell/{rank}" for rank in range(size)], time.monotonic() + _MEETING_S
    while not (are_there := store.check(keys)) and time.monotonic() < end_s:
        time.sleep(0.01)
    return [json.loads(store.get(key)) for key in keys] if are_there else []


def _gather(group: _Group) -> None:
    """Returns once it is worth joining again."""
    while states := _await_whole(group):
        if states == {State.WAITING}:
            return
        group_signs.recall(group.token)
        time.sleep(_LOOK_GAP_S)
    for _ in range(_LOOKS):
        living = [rank for rank, it in group_signs.survey(group.token).items() if it.state is not State.WAITING]
        if group.actors or not living:
            break
        time.sleep(_LOOK_GAP_S)
    if group.actors or living:
        TaskContext(attached().session).report_doubt()
        attached().session.flush()
        raise RuntimeError(
            f"Rank {group.rank} of a torch.distributed group has been lost, and cannot join it again, since not all of "
            "its members can be replayed. Make them all anew."
        )


def _await_whole(group: _Group) -> set[State]:
    """The members' states, once each has a process. There are none if they could not all be replayed together."""
    probes: dict[int, ObjectRef[Any]] = {}
    end_s = time.monotonic() + _PATIENCE_S
    while group.actors and _may_meet(group, seen := group_signs.survey(group.token)):
        if not (missing := [rank for rank in range(len(group.actors)) if rank not in seen]):
            return {it.state for it in seen.values()}
        if time.monotonic() > end_s and any(it.state is State.JOINED for it in seen.values()):
            break
        if contents.apart(lambda: _has_any_left(group, missing, probes)):
            break
        time.sleep(_LOOK_GAP_S)
    return set()


def _may_meet(group: _Group, seen: dict[int, Seen]) -> bool:
    has_host = group.host is None or 0 not in seen or seen[0].machine == group.host
    return has_host and all(it.state is not State.CUT_OFF for it in seen.values())


def _has_any_left(group: _Group, ranks: list[int], probes: dict[int, ObjectRef[Any]]) -> bool:
    """A call to an actor that is being recovered waits. One that has ended, or gone on without the group, answers."""
    assert process.actor is not None
    for rank in set(ranks) - probes.keys():
        member: Any = ActorHandle(adopt(bytes.fromhex(group.actors[rank])), process.actor.settings.interface, False)
        probes[rank] = member.__ray_ready__.remote()
    return any(attached().session.get([probes[rank]], _LOOK_GAP_S) for rank in ranks)


def replay_if_member_is_lost(error: BaseException) -> None:
    """It does not return if the group is to be formed again. If it cannot be, this member is never recalled."""
    if _joined and isinstance(error, RuntimeError) and _LOST_PEER.search(str(error)):
        group, sign = _joined[-1]
        with unrecorded():
            if State.WAITING in (states := _await_whole(group)):
                TaskContext(attached().session).report_outdated()
                while True:  # Until the node kills this process.
                    time.sleep(_LOOK_GAP_S)
            if not states:
                sign.cut_off()
