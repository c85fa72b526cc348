"""How soon actors are back after their machine's death, by how old they are, and what checkpoints cost them."""

import functools
import itertools
import time

import upwell
from upwell._core import process

from ..training.work import spin
from . import testbed

STATE_BYTES = 1 << 20
CALLS_PER_BATCH = 10_000
_MODULUS = (1 << 61) - 1


def fold(digest: int, number: int) -> int:
    """Changes if any call is dropped, doubled or out of order."""
    return (digest * 1_000_003 + number + 1) % _MODULUS


@upwell.remote(num_cpus=0)
class Elder:
    def __init__(self, checkpoints: bool):
        self.world, self.digest, self.calls, self.first_here = bytearray(STATE_BYTES), 0, 0, 0
        self.obstacle = None if checkpoints else (_ for _ in ())  # A generator cannot be pickled.
        process.process.snapshot_hooks.append(self)

    def __setstate__(self, state: dict) -> None:
        vars(self).update(state, first_here=state["calls"])

    def before_snapshot(self) -> list[int]:
        return []

    def after_snapshot(self, *, is_restored: bool) -> None:
        if is_restored:
            self.first_here = self.calls

    def step(self, number: int) -> None:
        self.digest, self.calls = fold(self.digest, number), self.calls + 1

    def report(self) -> tuple[int, int]:
        """Its state, and how many calls this process has run."""
        return self.digest, self.calls - self.first_here


def make_calls(actors: list, calls: int) -> None:
    """Gives each actor this many, and waits for them."""
    per_batch = max(1, CALLS_PER_BATCH // len(actors))
    earlier: list = []
    for start in range(0, calls, per_batch):
        with upwell.batch():
            for number in range(start, min(calls, start + per_batch)):
                lasts = [actor.step.remote(number) for actor in actors]
        upwell.get(earlier)
        earlier = lasts
    upwell.get(earlier)


@upwell.remote(num_cpus=0)
def call_and_stay(actors: list, calls: int, signal) -> None:
    make_calls(actors, calls)
    upwell.get(signal.step.remote(0))
    time.sleep(testbed.PATIENCE_S)


def revive(calls: int, actors: int = 1, checkpoints: bool = True, from_task: bool = False) -> dict:
    """With `from_task`, a task beside the actors makes the calls, and dies with them and with all of its history."""
    with testbed.connected() as cluster:
        home = testbed.own_node(cluster)
        victim = next(node for node in cluster.nodes() if node != home)
        kind = Elder if checkpoints else Elder.options(checkpoint="pickle")
        elders = [testbed.near(victim, kind).remote(checkpoints) for _ in range(actors)]
        began_s = time.monotonic()
        if from_task:
            signal = testbed.near(home, Elder).remote(True)
            testbed.near(victim, call_and_stay).remote(elders, calls, signal)
            testbed.until(lambda: upwell.get(signal.report.remote())[0])
        else:
            make_calls(elders, calls)
        died_s = time.monotonic()
        with testbed.silenced(victim):
            with upwell.batch():
                refs = [elder.report.remote() for elder in elders]
            digests, replayed = zip(*upwell.get(refs, timeout=testbed.PATIENCE_S), strict=True)
            back_s = time.monotonic() - died_s
    expected = functools.reduce(fold, range(calls), 0)
    return {
        "calls": calls,
        "actors": actors,
        "checkpoints": checkpoints,
        "from_task": from_task,
        "calls_per_s": round(actors * calls / (died_s - began_s)),
        "back_s": round(back_s, 2),
        "most_replayed": max(replayed),
        "right": set(digests) == {expected},
    }


def _ages(most_calls: int) -> list[int]:
    return list(itertools.takewhile(lambda calls: calls <= most_calls, (10**power for power in itertools.count(4))))


def measure_ages(calls: int = 10_000_000, calls_without: int = 1_000_000) -> dict:
    """An actor's time to come back, by its age, with checkpoints and with none."""
    points = [revive(age) for age in _ages(calls)] + [revive(age, checkpoints=False) for age in _ages(calls_without)]
    return {"points": points, "right": all(point["right"] for point in points)}


def measure_crowd(actors: int = 100, calls: int = 100_000) -> dict:
    """The time until all the actors of one dead machine are back. Each has had this many calls."""
    return revive(calls, actors)


def measure_history(calls: int = 1_000_000) -> dict:
    """An actor's time to come back, by the length of the history of a caller that died with it."""
    points = [revive(age, from_task=True) for age in _ages(calls)]
    return {"points": points, "right": all(point["right"] for point in points)}


@upwell.remote
class Timekeeper:
    """Counts the whole gap between two calls as a pause if it was checkpointed in that gap."""

    def __init__(self) -> None:
        self.world, self.checkpoints, self.paused_s = bytearray(STATE_BYTES), 0, 0.0
        self.first_s = self.last_s = None
        self.was_saved = False
        process.process.snapshot_hooks.append(self)

    def before_snapshot(self) -> list[int]:
        return []

    def after_snapshot(self, *, is_restored: bool) -> None:
        self.was_saved = self.last_s is not None

    def step(self, ms: float) -> None:
        now_s = time.monotonic()
        self.first_s = self.first_s or now_s
        if self.was_saved:
            self.checkpoints += 1
            self.paused_s += now_s - self.last_s
            self.was_saved = False
        if ms:
            spin(ms)
        self.last_s = time.monotonic()

    def report(self) -> dict:
        share = self.paused_s / (self.last_s - self.first_s)
        return {"checkpoints": self.checkpoints, "paused_ms": round(1e3 * self.paused_s, 1), "share": round(share, 4)}


def measure_checkpoints(seconds: float = 15) -> dict:
    """The share of its time that checkpoints take from a busy actor with 1 MB of state."""
    points = []
    with testbed.connected():
        for step_ms, per_batch in [(0, CALLS_PER_BATCH), (5, 50)]:
            actor, earlier, end_s = Timekeeper.remote(), [], time.monotonic() + seconds
            while time.monotonic() < end_s:
                with upwell.batch():
                    refs = [actor.step.remote(step_ms) for _ in range(per_batch)]
                upwell.get(earlier)
                earlier = refs[-1:]
            points.append({"step_ms": step_ms, **upwell.get(actor.report.remote())})
    return {"points": points, "right": all(point["checkpoints"] for point in points)}
