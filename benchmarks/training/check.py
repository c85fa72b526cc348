"""Replays a recorded schedule serially, and compares every answer.

The learner is replayed from the samples that the record says it was given, the episodes from the learner's weights,
and the replay shards from the episodes' fragments. The shards must then give those very samples, which closes the loop.
"""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from . import model
from .record import Episode, Record


@dataclass
class Verdict:
    # For each simulator, how many of its episodes were right before the first wrong one.
    right_episodes: list[int]
    problems: list[str] = field(default_factory=list)


class Call(NamedTuple):
    """One call to an actor that has many callers."""

    turn: int
    name: str
    replay: Callable[[], object]
    recorded: object


def weights_seeds(first: Record) -> list[int]:
    """The seed of each version of the weights, by the record of the section that has the learner."""
    return [model.Learner(first.seed).weights_seed, *(update.receipt.history for update in first.updates)]


def check(record: Record, seeds: list[int] | None = None) -> Verdict:
    """A section that has a herald needs the `seeds` of the weights."""
    verdict = Verdict([0] * len(record.episodes), list(record.failures))
    seeds = seeds or weights_seeds(record)
    _replay_learner(record, verdict)
    # Real physics takes as long again as it did, but MuJoCo lets other threads run.
    with ThreadPoolExecutor(os.cpu_count() if record.physics_per_ms else 1) as pool:
        list(pool.map(lambda index: _replay_simulator(record, index, seeds, verdict), range(len(record.episodes))))
    for index in range(record.shards):
        _replay_shard(record, index, verdict)
    if record.final is None:
        verdict.problems.append("the actors' final states are unknown")
    return verdict


def _first_fault(calls: list[Call], from_driver: list[Call]) -> str | None:
    """Replays all calls in the order served. After one fault every answer differs, so only the first is of interest."""
    faults = []
    if [call.turn for call in from_driver] != sorted(call.turn for call in from_driver):
        faults.append("the driver's calls were served out of order")
    for turn, call in enumerate(sorted(calls + from_driver, key=lambda call: call.turn), start=1):
        replayed = call.replay()
        if call.turn != turn:
            faults.append(f"{call.name} had turn {call.turn}, but {turn - 1} known calls came before it")
        elif replayed != call.recorded:
            faults.append(f"{call.name} got {call.recorded}, not {replayed}")
    return faults[0] if faults else None


def _judge(verdict: Verdict, actor: str, fault: str | None, state: int, final: int | None) -> None:
    if fault:
        verdict.problems.append(f"{actor}: {fault}")
    elif final is not None and final != state:
        verdict.problems.append(f"{actor}: its final state is not what its known calls lead to")


def _numbered(record: Record) -> list[tuple[int, int, Episode]]:
    return [(s, e, episode) for s, episodes in enumerate(record.episodes) for e, episode in enumerate(episodes)]


def _replay_learner(record: Record, verdict: Verdict) -> None:
    learner = model.Learner(record.seed)
    offers = [
        Call(episode.offer.receipt.turn, f"episode {e} of simulator {s}", partial(learner.offer, s, e), episode.offer)
        for s, e, episode in _numbered(record)
    ]
    from_driver = [
        Call(update.receipt.turn, f"update {u}", partial(learner.learn, update.checksums), update.receipt)
        for u, update in enumerate(record.updates)
    ]
    if record.stop:
        from_driver.append(Call(record.stop.turn, "the stop", learner.stop, record.stop))
    fault = _first_fault(offers, from_driver)
    _judge(verdict, "the learner", fault, learner.state(), record.final and record.final.learner)


def _simulator(record: Record, index: int) -> tuple[Callable[[int, float], int], Callable[[], int]]:
    """How to step it, and how to ask for its state."""
    if not record.physics_per_ms:
        simulator = model.Simulator(record.seed, index)
        return lambda action, _ms: simulator.step(action), simulator.state
    from .physics import World  # Nothing else needs MuJoCo.

    world = World(record.seed, index, record.physics_per_ms)
    return world.step, world.state


def _replay_simulator(record: Record, index: int, seeds: list[int], verdict: Verdict) -> None:
    step, state = _simulator(record, index)
    observation, version, draw, stopped, fault = 0, 0, 0, False, None
    for number, episode in enumerate(record.episodes[index]):
        if stopped or version >= len(seeds):
            fault = f"episode {number} ran after the stop, or on weights that were never published"
            break
        weights_seed = seeds[version]
        length = model.weights_length(weights_seed)
        observations = [observation]
        for ms in model.steps_ms(record.seed, index, number):
            observation = step(model.word(weights_seed, observation % length) ^ draw, ms)
            observations.append(observation)
        rewards_digest = model.mix(*map(model.reward, observations[:-1]))
        shuffle = episode.shuffle if model.is_shuffled(record.seed, index, number) else 0
        expected = episode._replace(
            weights_version=version,
            draw=draw,
            shuffle=shuffle,
            observations_digest=model.mix(*observations),
            rewards_digest=rewards_digest,
            fragment_checksum=model.checksum(model.fragment(rewards_digest, shuffle)),
        )
        if wrong := [name for name, got, right in zip(Episode._fields, episode, expected, strict=True) if got != right]:
            fault = f"episode {number} is wrong in {', '.join(wrong)}"
            break
        verdict.right_episodes[index] += 1
        draw = episode.next_draw
        if episode.took_offer:
            version, stopped = episode.offer.version, episode.offer.stop
    if not fault and not stopped:
        fault = "its episodes ended before the learner said to stop"
    _judge(verdict, f"simulator {index}", fault, state(), record.final and record.final.simulators[index])


def _replay_shard(record: Record, index: int, verdict: Verdict) -> None:
    shard = model.ReplayShard(record.seed, index)

    def add(key: int, episode: Episode) -> model.Receipt:
        return shard.add(key, model.fragment(episode.rewards_digest, episode.shuffle))

    def sample() -> tuple[model.Receipt, int]:
        receipt, fragment = shard.sample()
        return receipt, model.checksum(fragment)

    deposits = [
        Call(episode.deposit.turn, f"episode {e} of simulator {s}", partial(add, key, episode), episode.deposit)
        for s, e, episode in _numbered(record)
        if (key := model.replay_key(record.seed, s, e)) % record.shards == index
    ]
    from_driver = [
        Call(update.samples[index].turn, f"sample {u}", sample, (update.samples[index], update.checksums[index]))
        for u, update in enumerate(record.updates)
        if update.samples
    ]
    fault = _first_fault(deposits, from_driver)
    _judge(verdict, f"replay shard {index}", fault, shard.state(), record.final and record.final.shards[index])
