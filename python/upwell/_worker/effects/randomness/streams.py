"""When one global generator is seeded. A process runs one task or actor at a time.

A state that user code has chosen stays in the generator, for all threads, as in plain Python. Until then nobody can
tell one random state from another, so each input stream of a task has its own, and a replay is exact however they race.
"""

from __future__ import annotations

import abc
import pickle
import sys
import threading
from typing import Any

from upwell._core.process import process, thread
from upwell._core.recording import recall, record, replayed, site_of, unrecorded
from upwell._native import GeneratorGuard, Recorder
from upwell._worker.patching import sites
from upwell._worker.replay import entropy, importing, input_streams
from upwell._worker.replay.spawning import here

SEED_BYTES = 32
OF_AN_ACTOR = b"an actor's:"
"""Its first seed begins so, since format 37."""
_MAIN, _UNRECORDED = 0, -1
"""In place of an input stream. The second is for the threads that have none."""
_MAX_RESTING = 4096
"""The states of no more input streams are kept. One that draws again after so many others have is given a new seed."""
_HAS_OWN_STATE = site_of("a state of its own")
_NO_NEW_SEED = b""
"""Whatever shows one of the next draws waits for this entry's save, and a replay that finds it keeps the stream."""

drawn: set[Generator] = set()
"""Those that the running task has used."""


def _is_actor_replaying() -> bool:
    """Whether any of an actor's threads or coroutines has yet to catch up, or may be drawing at this moment."""
    turns = process.actor and process.actor.background and process.actor.background.turns
    if not turns:
        return False
    # A loop's last turn may hold many calls, and one that was not answered may draw ahead of one that was.
    if turns.script.turns or turns.script.precedence.owes_a_replay():
        return True
    return any(each.part.readings or (each.thread and each.is_outside) for each in list(turns.logical_threads.values()))


class Stream:
    """What one task or actor has of one generator."""

    def __init__(
        self,
        seed: bytes | None,
        state: Any = None,
        is_chosen: bool = False,
        is_stale: bool = False,
        is_new: bool = False,
    ) -> None:
        self.seed = seed
        """To be put in before the next draw."""
        self.state = state
        """The same, for a state that is not in the generator just now."""
        self.is_chosen = is_chosen
        """Its owner has set or read the state, and may rely on what follows from that."""
        self.is_stale = is_stale
        """An earlier attempt may have drawn the same numbers."""
        self.is_new = is_new
        """No task has given it a seed that is recorded."""
        self.was_set = False
        """Its owner has not only read the state."""

    def save(self) -> tuple[Any, ...]:
        return self.seed, self.state, self.is_chosen


class Generator(abc.ABC):
    has_a_state_for_each_input_stream = True

    def __init__(self, name: str, instance: Any) -> None:
        self.name = name
        self.instance = instance
        self._lock: Any = threading.RLock()
        self.guard = GeneratorGuard(self._claim, self._lock)
        self._stream = Stream(None)
        self._holder = _MAIN
        """The input stream whose state is in the generator."""
        self._resting: dict[int, Any] = {}
        """The states of the others, from the one that drew longest ago."""
        self._site = site_of("generator", name)

    @abc.abstractmethod
    def get_state(self) -> Any: ...
    @abc.abstractmethod
    def set_state(self, state: Any) -> None: ...
    @abc.abstractmethod
    def set_seed(self, seed: bytes) -> None: ...

    def is_chosen(self) -> bool:
        return self._stream.is_chosen

    def settle(self, stream: Stream) -> None:
        """If the stream has neither a seed nor a state, it takes over the generator's."""
        self._lock._at_fork_reinit()  # A fork may have left it held.
        self._stream, self._holder, self._resting = stream, _MAIN, {}
        self.guard.unmark()

    def begin_anew(self) -> None:
        """The next task inherits neither a seed that this one chose, nor its place in a stream."""
        with self._lock:
            self._stream = Stream(entropy.real_urandom(SEED_BYTES), is_new=True)
            self._holder, self._resting = _MAIN, {}
            self.guard.unmark()

    def _claim(self) -> None:
        with self._lock:
            # A draw in `unrecorded()` is made again by a replay like any other, from a seed that is recorded.
            was_paused = Recorder.set_paused(False)
            try:
                self.guard.mark()
                drawn.add(self)
                self._prepare(input_stream.id if (input_stream := Recorder.input_stream()) else _UNRECORDED)
            finally:
                Recorder.set_paused(was_paused)
                self.guard.mark()

    def _prepare(self, input_stream: int) -> None:
        stream = self._stream
        if self.has_a_state_for_each_input_stream and not stream.is_chosen:
            self._switch_to(self._holder_in_actor(input_stream) if process.actor else input_stream)
            if self._holder != _MAIN:
                return
        if stream.state is not None:
            self.set_state(stream.state)
            stream.state = None
        if input_stream in (_MAIN, _UNRECORDED):
            self._renew()
        elif (stream.is_new or importing.importer() == _MAIN) and (own := Recorder.input_stream()):
            # The seed is the whole step's. Another attempt need not have this input stream, if it is an import.
            input_streams.run_as(own.sibling(_MAIN), self._renew)
            self.guard.mark()  # That took the mark away, and to set the seed is no draw.
        if stream.seed:
            self.set_seed(stream.seed + self.name.encode())
            stream.seed = None

    def _holder_in_actor(self, input_stream: int) -> int:
        """A call's own event loop may be preempted between two coroutines, at a place that no replay can find again."""
        own = Recorder.input_stream()
        if not (own and own.id and here.logical_thread) or here.logical_thread.loop:
            return _MAIN
        holder, site = hash((own.step, input_stream)), self._site ^ _HAS_OWN_STATE
        if not Recorder.seeding_site(site):
            return holder if holder == self._holder or holder in self._resting else _MAIN
        # The first release's input streams drew from the actor's stream, and recorded nothing.
        is_new = not (Recorder.is_replaying() or (thread.run and thread.run.finished))
        return holder if replayed(site, lambda: is_new) else _MAIN

    def _switch_to(self, input_stream: int) -> None:
        if input_stream == self._holder:
            return
        if self._holder != _MAIN:
            self._resting[self._holder] = self.get_state()
        elif not self._stream.seed:
            self._stream.state = self.get_state()
        self._holder = input_stream
        if (state := self._resting.pop(input_stream, None)) is not None:
            self.set_state(state)
        elif input_stream != _MAIN:
            self.set_seed(entropy.draw(self._site, SEED_BYTES) + self.name.encode())
        if len(self._resting) > _MAX_RESTING:
            del self._resting[next(iter(self._resting))]

    def _renew(self) -> None:
        if not (site := Recorder.seeding_site(self._site)):
            return
        stream = self._stream
        if seed := Recorder.recall(site):
            stream.seed, stream.is_stale = seed, True
        elif seed is None and (stream.is_new or (stream.is_stale and self._may_draw_afresh())):
            stream.seed, stream.is_stale = entropy.draw(site, SEED_BYTES), False
        elif seed is None and not self._is_in_chosen_state():
            Recorder.record(site, _NO_NEW_SEED)
        stream.is_new = False

    def _is_in_chosen_state(self) -> bool:
        return not self._stream.seed and self.is_chosen()

    def _may_draw_afresh(self) -> bool:
        """A re-run that has differed may yet come to logged calls, which rest on the old stream."""
        may_repeat = Recorder.is_replaying() or Recorder.has_diverged() or _is_actor_replaying()
        may_repeat |= Recorder.has_changes_ahead()
        return Recorder.input_stream() is not None and not (self._is_in_chosen_state() or may_repeat)

    def chosen_stream(self) -> Stream | None:
        return self._stream if self._is_in_chosen_state() else None

    def save(self) -> tuple[Any, ...]:
        with self._lock:
            if self._stream.seed or self._stream.state is not None:
                return self._stream.save()
            self.guard.mark()  # Reading the state is no draw.
            try:
                return None, self.get_state(), self._stream.is_chosen
            finally:
                self.guard.unmark()

    def keep_to_first_state(self, site: int) -> None:
        """For one that is chosen, after threads have raced for it. A replay goes on from where the first run did."""
        if past := recall(site):
            with self._lock, unrecorded():
                self.guard.mark()
                self.set_state(pickle.loads(past[0]))
        else:
            with unrecorded():
                state = pickle.dumps(self.save()[1])
            record(site, state)

    def watch(self, module: Any, name: str) -> Any:
        """For a function that sets or reads the state. Returns what stands in for it."""
        real = getattr(module, name)

        def watched(*args: Any, **keywords: Any) -> Any:
            self._stream.is_chosen = name != "seed" or any(value is not None for value in (*args, *keywords.values()))
            if self._stream.is_chosen:
                with self._lock:
                    self._stream.was_set |= not name.startswith("get")
                    self._stream.seed, self._stream.state, self._stream.is_new = None, None, False
                    self._holder = _MAIN
                    return real(*args, **keywords)
            return self.set_seed(entropy.draw(sites.at(sys._getframe().f_back, "seed", self.name), SEED_BYTES))

        return sites.replace(module, name, watched, self.guard)
