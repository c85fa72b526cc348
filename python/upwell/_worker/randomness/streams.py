"""How one global generator is shared between streams."""

from __future__ import annotations

import abc
import sys
import threading
from typing import TYPE_CHECKING, Any

from upwell._native import GeneratorGuard, Recorder
from upwell._process import process, thread
from upwell._recording import site_of
from upwell._worker.inputs import entropy, sites

if TYPE_CHECKING:
    from upwell._native import Branch

SEED_BYTES = 32
_CHOSEN = -1
"""In place of a branch: the stream that all of a task's share."""
_MAX_BRANCHES = 1024
"""A task keeps the streams of no more. The oldest are almost sure to be over."""

drawers: set[bytes] = set()
"""The tasks that have a stream."""


def _is_actor_replaying() -> bool:
    """Whether any of an actor's threads or coroutines has yet to catch up, or may be drawing at this moment."""
    turns = process.actor and process.actor.background and process.actor.background.turns
    return bool(
        turns and (turns.script.turns or any(each.is_outside for each in list(turns.strands.values()) if each.thread))
    )


class Stream:
    """What one task or actor has of one generator."""

    def __init__(self, seed: bytes | None, state: Any = None, is_chosen: bool = False, is_stale: bool = False) -> None:
        self.seed = seed
        """To be put in before the next draw."""
        self.state = state
        """Its state, while another stream has the generator."""
        self.is_chosen = is_chosen
        """Its owner has set or read the state, and may rely on what follows from that."""
        self.is_stale = is_stale
        """An earlier attempt may have drawn the same numbers."""

    def save(self) -> tuple[Any, ...]:
        return self.seed, self.state, self.is_chosen


class Generator(abc.ABC):
    has_a_stream_for_each_branch = True

    def __init__(self, name: str, instance: Any, lock: Any = None) -> None:
        self.name = name
        self.instance = instance
        self.guard = GeneratorGuard(self._claim, lock)
        self._resident = Stream(None)
        """The actor's stream, or else that of whatever is not recorded."""
        self._of_tasks: dict[bytes, dict[int, Stream]] = {}
        """By task and by branch."""
        self._holder: Stream | None = None
        self._site = site_of("generator", name)
        self._lock = threading.RLock()

    @abc.abstractmethod
    def get_state(self) -> Any: ...
    @abc.abstractmethod
    def set_state(self, state: Any) -> None: ...
    @abc.abstractmethod
    def set_seed(self, seed: bytes) -> None: ...

    def is_chosen(self, holder: Stream) -> bool:
        return holder.is_chosen

    def settle(self, resident: Stream) -> None:
        """Forgets all other streams. If the resident has neither a seed nor a state, it takes over the generator's."""
        self._lock = threading.RLock()  # A fork may have left it held.
        self._resident, self._holder = resident, None
        self.guard.unmark()

    def _claim(self) -> None:
        with self._lock:
            self.guard.mark()
            entropy.note_draw()
            branch = Recorder.branch()
            stream, is_new = self._stream_of(branch) if branch and not process.actor else (self._resident, False)
            self._switch_to(stream)
            # A branch that only shares another's stream leaves its seeding to that one.
            is_guest = branch and branch.id and not is_new
            if not is_guest and (site := Recorder.seeding_site(self._site)):
                self._renew(stream, site, is_new)
            if stream.seed:
                self.set_seed(stream.seed + self.name.encode())
                stream.seed = None

    def _stream_of(self, branch: Branch) -> tuple[Stream, bool]:
        """And whether it is new. Branches race, so each has its own, unless the task has chosen a seed for them all."""
        streams = self._of_tasks.setdefault(branch.step, {})
        drawers.add(branch.step)
        key = branch.id if self.has_a_stream_for_each_branch else 0
        if stream := streams.get(_CHOSEN) or streams.get(key):
            return stream, False
        if len(streams) > _MAX_BRANCHES:
            del streams[next(filter(None, streams))]
        return streams.setdefault(key, Stream(None)), True

    def _switch_to(self, stream: Stream) -> None:
        if self._holder is not stream:
            if self._holder:
                self._holder.state = self.get_state()
            if stream.state is not None:
                self.set_state(stream.state)
            self._holder, stream.state = stream, None

    def _renew(self, stream: Stream, site: int, is_new: bool) -> None:
        if seed := Recorder.recall(site):
            stream.seed, stream.is_stale = seed, True
        elif is_new or (stream.is_stale and self._may_draw_afresh(stream)):
            stream.seed, stream.is_stale = entropy.draw(site, SEED_BYTES), False

    def _may_draw_afresh(self, stream: Stream) -> bool:
        is_chosen = not stream.seed and self.is_chosen(stream)
        is_a_step = Recorder.branch() is not None
        return is_a_step and not (is_chosen or Recorder.is_replaying() or _is_actor_replaying())

    def forget(self, step: bytes) -> None:
        with self._lock:
            if self._holder in self._of_tasks.pop(step, {}).values():
                self._holder = None
                self.guard.unmark()

    def chosen_stream(self) -> Stream | None:
        return self._holder if self._holder and self.is_chosen(self._holder) else None

    def save(self) -> tuple[Any, ...]:
        if self._resident is not self._holder:
            return self._resident.save()
        with self._lock:
            self.guard.mark()  # Reading the state is no draw.
            try:
                return None, self.get_state(), self._resident.is_chosen
            finally:
                self.guard.unmark()

    def watch(self, module: Any, name: str) -> None:
        """For a function that sets or reads the state. A task that does must not share it with its kept children."""
        real = getattr(module, name)

        def watched(*args: Any, **keywords: Any) -> Any:
            if thread.attachment:
                thread.attachment.session.keep_children_apart()
            is_chosen = name != "seed" or any(value is not None for value in (*args, *keywords.values()))
            if self._holder:
                self._holder.is_chosen = is_chosen
                if is_chosen and (branch := Recorder.branch()) and branch.step in self._of_tasks:
                    self._of_tasks[branch.step][_CHOSEN] = self._holder
            if is_chosen:
                return real(*args, **keywords)
            return self.set_seed(entropy.draw(sites.at(sys._getframe().f_back, "seed", self.name), SEED_BYTES))

        sites.replace(module, name, watched, self.guard)
