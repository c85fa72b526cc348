"""The tasks and actors. Every value says what it was made from, so that a wrong one shows wherever it ends up."""

import functools
import hashlib
import os
import random
import time
from pathlib import Path

import numpy as np

import upwell
from chaos import record
from upwell._core.process import attached, process

# The faults kill workers as often as they like, which must not be taken for a bug in the code that they ran.
task = upwell.remote(max_retries=-1)
# Its replays differ by design. It goes on, so that the checker sees whether any call is then applied twice.
noisy_task = upwell.remote(max_retries=-1, on_divergence="warn")
actor = upwell.remote(max_restarts=-1, max_task_retries=-1)

TREE_WIDTH = 3
# An ID begins with the shard and the epoch of the process that made it.
LIFE_DIGITS = 16


def digest(*parts) -> str:
    return hashlib.sha256(" ".join(map(str, parts)).encode()).hexdigest()[:16]


@upwell.unrecorded(saves=False)
def noise() -> str:
    """If the engine replayed it, or saw it as it does entropy, no attempt could ever differ from another."""
    return hashlib.shake_256(b"%d %d" % (os.getpid(), time.time_ns())).hexdigest(8)


def _body(head: str, size: int) -> np.ndarray:
    return np.frombuffer(random.Random(head).randbytes(size), np.uint8)


def make(name: str, head: str, size: int, **more) -> dict:
    """The body follows from the head, so a record needs only the head and whether the body matched it."""
    return {"name": name, "head": head, "body": _body(head, size), **more}


def summary(value: dict) -> dict:
    body = value["body"]
    rest = {key: item for key, item in value.items() if key not in ("body", "children")}
    return rest | {"size": len(body), "intact": np.array_equal(body, _body(value["head"], len(body)))}


def _combine(name: str, size: int, inputs, **more) -> dict:
    seen = [[one["name"], one["head"], summary(one)["intact"]] for one in inputs]
    return make(name, digest(name, *(head for _, head, _ in seen)), size, inputs=seen, **more)


@task
def seeded(name, size, pause_s, *inputs):
    time.sleep(pause_s)
    return _combine(name, size, inputs)


@task
def unseeded(name, size, pause_s):
    time.sleep(pause_s)
    return make(name, noise(), size)


@task
def raises(name):
    raise KeyError(name)


@upwell.remote(max_retries=1)
def crashes(name):
    os._exit(1)


@task
def tree(name, size, depth):
    """The first leaf of each family is unseeded. The children's refs are returned, so they outlive their parent."""
    names = [f"{name}/{index}" for index in range(TREE_WIDTH)]
    if depth > 1:
        children = [tree.remote(child, size, depth - 1) for child in names]
    else:
        children = [unseeded.remote(names[0], size, 0.005), *(seeded.remote(child, size, 0) for child in names[1:])]
    return _combine(name, size, upwell.get(children), children=dict(zip(names, children, strict=True)))


@functools.cache
@upwell.unrecorded(saves=False)
def diary(folder: Path) -> record.Writer:
    """The checker must hear what each attempt sees, replays too."""
    return record.Writer(folder, f"worker-{noise()}")


def cohort() -> str | None:
    """This worker's program and the life of its node, if that program runs ahead, and so reads what may be lost."""
    context = upwell.get_runtime_context()
    is_ahead = process.is_worker and context.runs_ahead
    return f"{attached().session.caller_id[:LIFE_DIGITS]} {context.get_job_id()}" if is_ahead else None


def show(folder: Path, rollout: str, step: int, action: str, reply: list) -> None:
    diary(folder).note("shown", rollout=rollout, step=step, action=action, reply=reply, cohort=cohort())


@task
def seated(name, size, group_name, folder):
    """A seeded task that writes down when it had its bundle, and in which life of which node."""
    with upwell.unrecorded(saves=False):  # A replay holds the bundle too.
        began, life = time.monotonic(), attached().session.caller_id[:LIFE_DIGITS]
        time.sleep(0.02)
        found = {"life": life, "variable": os.environ.get("GROUP"), "began": began, "ended": time.monotonic()}
    diary(folder).note("stayed", task=name, group=group_name, **found)
    return _combine(name, size, [])


@noisy_task
def rollout(name, size, ledger, folder, steps, seeded_steps, races):
    """Steps a ledger as if it were a simulator. With `races`, an action depends on which child finishes first.

    Each attempt writes down the replies that it is shown, since one that dies could tell nobody through the engine.
    """
    actions, replies, chain = [], [], ""
    for step in range(steps):
        if step >= seeded_steps:
            action = noise()
            diary(folder).note("drew", rollout=name, step=step, action=action)
        elif races:
            runners = [unseeded.remote(name, 0, 0.002) for _ in range(2)]
            (winner,), _ = upwell.wait(runners)
            action = upwell.get(winner)["head"]
        else:
            action = digest(name, chain)
        reply = upwell.get(ledger.apply.remote(name, step, action))
        show(folder, name, step, action, reply)
        actions.append(action)
        replies.append(reply)
        chain = reply[1]
    return make(name, digest(name, chain), size, actions=actions, replies=replies)


@actor
class Ledger:
    """Its state is the list of calls that it has applied, and each reply vouches for that list so far."""

    # Makes replay costly enough for checkpoints to be taken.
    CALL_S = 0.004

    def __init__(self):
        self.entries, self.chain = [], ""

    def apply(self, caller, step, action):
        time.sleep(self.CALL_S)
        # The global generator is part of an actor's state, so a restored one must draw the same again.
        entry = f"{caller} {step} {action} {random.getrandbits(16)}"
        self.entries.append(entry)
        self.chain = digest(self.chain, entry)
        return [len(self.entries) - 1, self.chain, entry]

    def history(self):
        return self.entries


@actor
class Relay:
    """An actor that calls an actor, and numbers the calls by its own state."""

    def __init__(self, ledger):
        self.ledger, self.forwarded = ledger, 0

    def apply(self, caller, _step, action):
        self.forwarded += 1
        return upwell.get(self.ledger.apply.remote(caller, self.forwarded - 1, action))


@actor
class Board:
    """Where drivers tell each other IDs."""

    KEPT = 64

    def __init__(self):
        self.posts = []

    def swap(self, post, pick):
        self.posts = [*self.posts[-self.KEPT :], post]
        return self.posts[pick % len(self.posts)]
