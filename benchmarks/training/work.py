"""The tasks and actors that run on the cluster.

Each simulator has a chain of rollouts. A rollout submits its successor while its own last step is still running, so the
simulator waits neither for the driver nor for batches, and no task's history grows with the length of the run.
"""

import functools
import secrets
import time
from typing import Any, NamedTuple

import numpy as np

from . import clock, model, trace, watchers
from .engines import Engine
from .record import Episode
from .trace import Kind

Ref = Any
Handle = Any


class Setup(NamedTuple):
    engine: str
    declared: bool
    seed: int
    trace_folder: str | None
    # A section numbers its simulators from 0, and the trace from this.
    first_simulator: int = 0
    # With MuJoCo, how many of its steps stand for a millisecond of a busy loop.
    physics_per_ms: float = 0

    @property
    def trace_name(self) -> str:
        return f"{self.engine}:{self.trace_folder or ''}"

    @property
    def trace(self) -> trace.Writer:
        return trace.writer(self.trace_name)


class Services(NamedTuple):
    # Or its herald.
    learner: Handle
    shards: list[Handle]


class Weights(NamedTuple):
    version: int
    ref: Ref


class Remotes:
    """The tasks, as the engine's remote functions."""

    def __init__(self, engine_name: str, declared: bool):
        engine = Engine(engine_name, declared)
        self.api = engine.api
        self.rollout = engine.task(rollout, deterministic=True, num_cpus=0)
        self.reward = engine.task(shape_reward, deterministic=True, num_cpus=1)
        self.batch = engine.task(assemble_batch, deterministic=True, num_cpus=1)
        self.shuffled_batch = engine.task(assemble_shuffled_batch, num_cpus=1)
        self.draw = engine.task(draw_exploration, num_cpus=1)


remotes = functools.cache(Remotes)


def spin(ms: float) -> None:
    end = time.thread_time() + ms / 1e3
    while time.thread_time() < end:
        sum(range(100))


def shape_reward(trace_name: str, call: int, observation: int) -> int:
    trace.writer(trace_name).ran(call)
    spin(model.REWARD_MS)
    return model.reward(observation)


def assemble_batch(setup: Setup, call: int, *rewards: int, shuffle: int = 0) -> np.ndarray:
    setup.trace.ran(call)
    spin(model.BATCH_MS)
    return model.fragment(model.mix(*rewards), shuffle)


def assemble_shuffled_batch(setup: Setup, call: int, *rewards: int) -> np.ndarray:
    return assemble_batch(setup, call, *rewards, shuffle=secrets.randbits(model.WORD_BITS))


def draw_exploration(setup: Setup, call: int) -> int:
    setup.trace.ran(call)
    return secrets.randbits(model.WORD_BITS)


class Simulator:
    def __init__(self, setup: Setup, index: int):
        self._trace_name = setup.trace_name
        self._model = model.Simulator(setup.seed, index)

    def step(self, call: int, action: int, ms: float) -> int:
        trace.writer(self._trace_name).ran(call)
        spin(ms)
        return self._model.step(action)

    def state(self) -> int:
        return self._model.state()


class Herald:
    """Answers one section's rollouts in the learner's place, and keeps the same ledger of them."""

    def __init__(self, setup: Setup, weights: Weights):
        self._model = model.Learner(setup.seed)
        self._weights = weights

    def offer(self, simulator: int, episode: int) -> tuple[model.Offer, Weights]:
        return self._model.offer(simulator, episode), self._weights

    def announce(self, checksums: list[int], weights: Weights) -> model.Receipt:
        self._weights = weights
        return self._model.learn(checksums)

    def stop(self) -> model.Receipt:
        return self._model.stop()

    def state(self) -> int:
        return self._model.state()


class Learner(Herald):
    def __init__(self, setup: Setup):
        self._setup = setup
        self._model = model.Learner(setup.seed)
        self._publish()

    def weights(self) -> Weights:
        return self._weights

    def learn(self, *samples: tuple[model.Receipt, np.ndarray]) -> model.Receipt:
        receipt = self._model.learn([model.checksum(fragment) for _, fragment in samples])
        self._publish()
        return receipt

    def _publish(self) -> None:
        seed, api = self._model.weights_seed, remotes(self._setup.engine, self._setup.declared).api
        self._weights = Weights(self._model.version, api.put(model.words(seed, model.weights_length(seed))))


class Watched(NamedTuple):
    ref: Ref
    value: watchers.Outcome


class Caller:
    """Makes one rollout's calls, and times each from when it was due until its own `get` returns."""

    def __init__(self, setup: Setup, simulator: int, episode: int):
        self._first_ids = [trace.call_id(kind, setup.first_simulator + simulator, episode) for kind in Kind]
        self._get = remotes(setup.engine, setup.declared).api.get
        self._trace = setup.trace

    def id(self, kind: Kind, step: int = 0) -> int:
        return self._first_ids[kind] + step

    def call(self, call: int, nominal_ms: float, remote, *args) -> Watched:
        """Another thread does the `get`, so that the rollout neither waits for the call nor notices its result late."""
        due_s = clock.monotonic()
        ref = remote.remote(*args)
        return Watched(ref, watchers.start(self._watch, ref, call, due_s, nominal_ms))

    def prefetch(self, ref: Ref) -> watchers.Outcome:
        return watchers.start(self._get, ref)

    def _watch(self, ref: Ref, call: int, due_s: float, nominal_ms: float):
        value = self._get(ref)
        self._trace.returned(call, due_s, nominal_ms)
        return value


def rollout(
    simulator: Handle,  # first, since this is the actor that the task should run beside
    setup: Setup,
    services: Services,
    index: int,
    episode: int,
    weights: Weights,
    draw: int,
    observation: int,
) -> tuple[Episode, Ref | None]:
    """Plays one episode. Returns its record, and the next rollout unless the learner has said to stop."""
    due_s = clock.monotonic()
    tasks = remotes(setup.engine, setup.declared)
    api, steps_ms = tasks.api, model.steps_ms(setup.seed, index, episode)
    policy = api.get(weights.ref)
    observations, rewards = [observation], []
    next_weights, took_offer, stop, successor, prefetch = weights, False, False, None, None

    caller, trace_name, returned = Caller(setup, index, episode), setup.trace_name, setup.trace.returned
    for step, ms in enumerate(steps_ms):
        call = caller.id(Kind.STEP, step=step)
        stepping = simulator.step.remote(call, int(policy[observation % len(policy)]) ^ draw, ms)

        # All else happens while the simulator is busy, and no more than one chore in a step.
        reward = caller.id(Kind.REWARD, step=step)
        rewards.append(caller.call(reward, model.REWARD_MS, tasks.reward, trace_name, reward, observation))
        if step == 0:
            offering = caller.call(caller.id(Kind.OFFER), 0, services.learner.offer, index, episode)
        elif step == 1:
            drawing = caller.call(caller.id(Kind.DRAW), 0, tasks.draw, setup, caller.id(Kind.DRAW))
        elif step == len(steps_ms) // 2 and api.wait([offering.ref], timeout=0)[0]:
            # A slow learner holds nobody up. The outcome of the `wait` is a choice that the engine replays.
            offer, next_weights = api.get(offering.ref)
            took_offer, stop = True, offer.stop
            prefetch = caller.prefetch(next_weights.ref)
        elif step == len(steps_ms) - 1 and not stop:
            handover = (next_weights, drawing.ref, stepping)
            successor = tasks.rollout.remote(simulator, setup, services, index, episode + 1, *handover)

        observation = api.get(stepping)
        due_s = returned(call, due_s, ms)
        observations.append(observation)

    rewards_digest = model.mix(*(reward.value.result() for reward in rewards))
    fragment, deposit = _deliver_batch(caller, setup, services, index, episode, [reward.ref for reward in rewards])
    record = Episode(
        weights_version=weights.version,
        draw=draw,
        next_draw=drawing.value.result(),
        took_offer=took_offer,
        shuffle=int(fragment[0]),
        observations_digest=model.mix(*observations),
        rewards_digest=rewards_digest,
        fragment_checksum=model.checksum(fragment),
        deposit=deposit,
        offer=offering.value.result()[0],
    )
    if prefetch:
        prefetch.result()
    return record, successor


def _deliver_batch(
    caller: Caller, setup: Setup, services: Services, index: int, episode: int, rewards: list[Ref]
) -> tuple[np.ndarray, model.Receipt]:
    """Each call is made once its inputs are ready, so that its overhead is its own."""
    tasks, call = remotes(setup.engine, setup.declared), caller.id(Kind.BATCH)
    assemble = tasks.shuffled_batch if model.is_shuffled(setup.seed, index, episode) else tasks.batch
    batch = caller.call(call, model.BATCH_MS, assemble, setup, call, *rewards)
    fragment = batch.value.result()
    key = model.replay_key(setup.seed, index, episode)
    shard = services.shards[key % len(services.shards)]
    return fragment, caller.call(caller.id(Kind.DEPOSIT), 0, shard.add, key, batch.ref).value.result()
