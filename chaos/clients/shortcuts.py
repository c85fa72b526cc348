"""Code that takes the engine's shortcuts, so is shown values before they are saved, and lets those values escape.

Whoever sees such a value writes down a *sighting*: any attempt of a task, another task, an actor, a driver, or the
reader of an ID. All sightings of one name must agree, but those that name a cohort need agree only within it.
"""

import contextlib
import os
import random
import signal
import time
from pathlib import Path

import psutil

import upwell
from chaos import record
from chaos.clients.programs import LIFE_DIGITS, Ledger, actor, cohort, diary, digest, make, noise, show, task
from upwell.exceptions import ActorDiedError, RayError

declared = upwell.remote(max_retries=-1, deterministic=True)

ONLOOKER = "onlooker"
LITTER = 24
LARGE_BYTES = 100_000
# What a child may do besides returning its name's digest.
TWISTS = {None: 60, "raises": 2, "large": 2, "holds": 2, "submits": 2, "blocks": 2, "lies": 2, "crashes": 0.3}
ESCAPES = ["id", "id", "task", "task-by-ref", "put", "actor", "result"]


def look(ref):
    """What a sighting records of a result."""
    try:
        value = upwell.get(ref)
    except RayError as error:
        return type(error).__name__
    if isinstance(value, dict):
        return look(value["ref"]) if "ref" in value else value["head"]
    return value


def sight(folder: Path, name: str, value, by: str, **more) -> None:
    diary(folder).note("saw", name=name, value=value, by=by, **more)


@upwell.unrecorded(saves=False)
def take_cue(folder: Path) -> None:
    """If a fault is waiting for this moment, freezes this worker's node, so that nothing more can be saved.

    If the engine replayed the rename, a re-run would freeze another node, with no fault there to end that.
    """
    with contextlib.suppress(FileNotFoundError):
        (folder / record.CUE).rename(folder / record.TAKEN_CUE)
        psutil.Process().parent().parent().send_signal(signal.SIGSTOP)
        (folder / record.TAKEN_CUE).unlink()


def _cohort_shared_with(job: str) -> str | None:
    """An argument must have been saved, unless this call was made by the same program in this life of this node."""
    sender = f"{upwell.get_runtime_context().get_task_id()[:LIFE_DIGITS]} {job}"
    return sender if sender == cohort() else None


@task
def witness(folder, name, value, job=None):
    """With no `job`, the value came by its ref, and may have been made here since."""
    sight(folder, name, value, "task", cohort=_cohort_shared_with(job) if job else cohort())


@actor
class Witness:
    def see(self, folder, name, value, job):
        sight(folder, name, value, "actor", cohort=_cohort_shared_with(job))


def open_onlooker():
    return Witness.options(name=ONLOOKER, lifetime="detached", get_if_exists=True).remote()


class Escapes:
    """The ways for a value to get out of the task that was shown it."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.job, self.returned = folder, upwell.get_runtime_context().get_job_id(), {}

    def let_out(self, how: str, name: str, ref, value) -> None:
        if how == "id":
            sight(self.folder, name, value, "writer", id=ref.hex())
        elif how == "task":
            witness.remote(self.folder, name, value, self.job)
        elif how == "task-by-ref":
            witness.remote(self.folder, name, ref)
        elif how == "actor":
            # It is found by name, since a task that was given its handle might follow that away from the ledger's node.
            upwell.get_actor(ONLOOKER).see.remote(self.folder, name, value, self.job)
        else:
            self.returned[name] = value, upwell.put(value) if how == "put" else ref


def look_at_returned(folder: Path, value: dict) -> None:
    for name, (seen, ref) in value["children"].items():
        sight(folder, name, seen, "result")
        sight(folder, name, look(ref), "driver")


@declared
def child(name, twist=None):
    if twist is None:
        return digest(name)
    if twist == "raises":
        raise KeyError(name)
    if twist == "crashes":
        os._exit(1)
    if twist == "blocks":
        time.sleep(0.08)
    return {
        "large": lambda: make(name, digest(name), LARGE_BYTES),
        "holds": lambda: {"ref": upwell.put(digest(name))},
        "submits": lambda: upwell.get(child.remote(name)),
        "blocks": lambda: digest(name),
        "lies": noise,
    }[twist]()


@declared
def brood(name, size, folder, litters):
    """Makes litters of brief children, whose results it may be shown unsaved. One of each litter escapes."""
    dice, escapes = random.Random(name), Escapes(folder)
    ways = ESCAPES if dice.random() < 0.3 else [how for how in ESCAPES if how != "actor"]
    for litter in range(litters):
        (twist,) = dice.choices(list(TWISTS), list(TWISTS.values()))
        star, names = dice.randrange(LITTER), [f"{name}/{litter}/{index}" for index in range(LITTER)]
        send = child.options(max_retries=1).remote if twist == "crashes" else child.remote
        refs = [send(each, twist) if each == names[star] else child.remote(each) for each in names]
        values = list(map(look, refs))
        wrong = [
            each for each, value in zip(names, values, strict=True) if each != names[star] and value != digest(each)
        ]
        diary(folder).note("litter", wrong=wrong)
        take_cue(folder)
        # A lie may change for as long as nothing outside this attempt knows of the child, so only its ref may escape.
        how = dice.choice(ways if twist is None else ["id", "result"])
        if twist != "lies":
            sight(folder, names[star], values[star], "parent", twist=twist, cohort=cohort())
        escapes.let_out(how, names[star], refs[star], values[star])
    return make(name, digest(name), size, children=escapes.returned)


@actor
class QuickLedger(Ledger.__ray_actor_class__):
    CALL_S = 0.0003


@declared
def sprint(name, size, ledger, folder, steps, may_end):
    """A seeded rollout in lock step with its ledger. It makes a brief child at each step, and lets some replies escape.

    If it `may_end`, the ledger is killed or the sprint cancelled. It then returns no full list of replies to check.
    """
    dice, escapes = random.Random(name), Escapes(folder)
    actions, replies, chain, latest = [], [], "", {}
    for step in range(steps):
        action = digest(name, chain)
        ref = ledger.apply.remote(name, step, action)
        reward = child.remote(f"{name}/{step}")
        try:
            reply = upwell.get(ref)
        except ActorDiedError:
            break
        if not may_end:
            show(folder, name, step, action, reply)
        latest = {f"{name}#{step}": (reply, ref)}
        if dice.random() < 0.03:
            escapes.let_out(dice.choice(ESCAPES), f"{name}#{step}", ref, reply)
            escapes.let_out(dice.choice(["task-by-ref", "result"]), f"{name}/{step}", reward, digest(f"{name}/{step}"))
            sight(folder, f"{name}#{step}", reply, "parent", cohort=cohort())
        if step % 16 == 15:
            take_cue(folder)
        actions.append(action)
        replies.append(reply)
        chain = reply[1]
    return make(name, digest(name, chain), size, actions=actions, replies=replies, children=escapes.returned | latest)


def end_a_sprint(name, folder, pause_s, how):
    """Kills the ledger or cancels the sprint in full flight. A ledger that lives must then serve others."""
    ledger = QuickLedger.options(deterministic=True, scheduling_strategy="SPREAD").remote()
    running = sprint.remote(name, 0, ledger, folder, 1_000, True)
    upwell.get(ledger.history.remote())
    time.sleep(pause_s)
    if how == "kill":
        upwell.kill(ledger)
        look_at_returned(folder, upwell.get(running))
        return {"entries": []}
    upwell.cancel(running, force=how == "force")
    look(running)
    return {"entries": upwell.get(ledger.history.remote())}


@task
def find(name):
    try:
        return upwell.get_actor(name)._actor_id.hex()
    except ValueError:
        return None


def reuse_a_name(name):
    """Each round is who has the name, and whom tasks on many nodes then find by it."""

    def ask_around():
        return upwell.get([find.options(scheduling_strategy="SPREAD").remote(name) for _ in range(7)])

    rounds = [[None, ask_around()]]
    for _ in range(2):
        holder = Witness.options(name=name).remote()
        rounds += [[holder._actor_id.hex(), ask_around()]]
        upwell.kill(holder)
        rounds += [[None, ask_around()]]
    return {"rounds": rounds}
