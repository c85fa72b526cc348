"""Programs whose recovery is delicate: errors that race, a rollout in relays, odd state, and a very long history."""

import asyncio
import contextlib
import random
import time

import numpy as np

import upwell
from chaos.clients.programs import Ledger, actor, cohort, diary, digest, make, noise, show, task
from chaos.clients.shortcuts import child, declared, sight, take_cue
from upwell.exceptions import RayError

# Longer than the grace that a get gives the rest of its list, so that the first to fail is often not the first listed.
FAILURE_SPREAD_S = 0.4
# Longer than any storm, so a get that waited for this task would be found stuck.
STRAGGLER_S = 150
EPISODE_STEPS = 12


@task
def fails(name):
    time.sleep(random.Random(noise()).uniform(0, FAILURE_SPREAD_S))
    raise KeyError(name)


@task
def straggler():
    time.sleep(STRAGGLER_S)


def first_error(refs) -> str:
    try:
        upwell.get(refs)
    except RayError as error:
        return error.cause.args[0] if isinstance(error, KeyError) else type(error).__name__
    return "none"


def outrun_a_straggler(name):
    slow = straggler.options(num_cpus=0).remote()
    raised = first_error([slow, fails.remote(name)])
    upwell.cancel(slow, force=True)
    return {"raised": raised}


def _miss_a_file(folder) -> None:
    """No attempt may be told that it moved a file that was never there."""
    with contextlib.suppress(FileNotFoundError):
        (folder / "absent").rename(folder / "moved")
        raise AssertionError("a file that never existed was renamed")


@task
def gambler(name, size, ledger, folder, steps):
    """A rollout whose every action is the error that a list raised. A re-run that raised another would step twice."""
    dice, actions, replies = random.Random(name), [], []
    for step in range(steps):
        options = {"num_cpus": 0, "deterministic": dice.random() < 0.5}
        runners = [fails.options(**options).remote(f"slow{index}") for index in range(3)]
        runners += [child.remote(f"brief{index}", "raises" if dice.random() < 0.1 else None) for index in range(4)]
        actions.append(first_error(runners))
        take_cue(folder)
        _miss_a_file(folder)
        replies.append(upwell.get(ledger.apply.remote(name, step, actions[-1])))
        show(folder, name, step, actions[-1], replies[-1])
    return make(name, digest(name, replies[-1][1]), size, actions=actions, replies=replies)


@declared
def episode(name, ledger, folder, first, steps, previous):
    """Submits its successor while its own last step runs, and gives it that step's ref."""
    end, chain, turns, successor = min(first + EPISODE_STEPS, steps), previous[1] if previous else "", [], None
    for step in range(first, end):
        action = digest(name, chain)
        ref = ledger.apply.remote(name, step, action)
        if step + 1 == end < steps:
            successor = episode.remote(name, ledger, folder, end, steps, ref)
            take_cue(folder)
        reply = upwell.get(ref)
        show(folder, name, step, action, reply)
        turns.append((action, reply))
        chain = reply[1]
    return turns, successor


@declared
def relay_race(name, size, ledger, folder, steps):
    """One seeded rollout, made of episodes."""
    latest, turns = episode.remote(name, ledger, folder, 0, steps, None), []
    while latest:
        more, latest = upwell.get(latest)
        turns += more
    actions, replies = map(list, zip(*turns, strict=True))
    return make(name, digest(name, replies[-1][1]), size, actions=actions, replies=replies)


class Restorable(Ledger.__ray_actor_class__):
    """Writes down when it comes back from a checkpoint, so that a run can say how often that was tried."""

    def __init__(self, folder):
        super().__init__()
        self.folder = folder

    def __setstate__(self, state):
        self.__dict__.update(state)
        diary(self.folder).note("restored", kind=type(self).__name__, calls=len(self.entries))


@actor
class BusyLedger(Restorable):
    """Applies a call as it begins, and then keeps it open, so that a steady caller never leaves it idle."""

    async def apply(self, caller, step, action):
        reply = super().apply(caller, step, action)
        await asyncio.sleep(0.04 + random.random() / 25)
        return reply


@actor
class ViewLedger(Restorable):
    """Counts through one view of an array and reads through another, so its replies go wrong if the two part."""

    def __init__(self, folder):
        super().__init__(folder)
        whole = np.zeros((3, 4), int)
        self.row, self.column = whole[1, ::-1], whole.T[2]

    def apply(self, caller, step, action):
        _, chain, entry = super().apply(caller, step, action)
        self.row[1] += 1
        return [int(self.column[1]) - 1, chain, entry]


@task
def crumb(index):
    return f"{index} {noise()}"


@task
def swarm(name, size, folder, count, pause_s):
    """Holds the results of many brief, unseeded children. Every attempt must find the same ones, early and late."""
    with upwell.batch():
        refs = [crumb.remote(index) for index in range(count)]
    for _ in range(2):
        values = upwell.get(refs)
        wrong = [value for index, value in enumerate(values) if value.split()[0] != str(index)]
        diary(folder).note("litter", wrong=wrong)
        sight(folder, name, digest(*values), "swarm", cohort=cohort())
        time.sleep(pause_s)
    sample = {f"{name}/{index}": (values[index], refs[index]) for index in range(0, count, count // 5)}
    return make(name, digest(name), size, children=sample)
