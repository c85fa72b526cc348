"""A part of the job: some nodes, their simulators, their replay shards, and whoever gives them news of the weights.

No one actor could answer every rollout of a large cluster, and no one driver could follow them. A small cluster is one
section. The first lives in the driver and has the learner. Any other is an actor, and has a herald.
"""

import itertools
import math
from typing import NamedTuple

import numpy as np

from . import model, trace, work
from .collector import Collector
from .engines import Engine
from .record import Episode, FinalStates, describe_failure

MAX_REPLAY_SHARDS = 16
# How long the run waits for something that should happen, before it calls that a failure.
PATIENCE_S = 120.0


class Layout(NamedTuple):
    setup: work.Setup
    nodes: list[str]
    simulators: int
    cpus_each: float

    @property
    def shards(self) -> int:
        return min(len(self.nodes), MAX_REPLAY_SHARDS)

    def homes(self) -> list[str]:
        """The node of each simulator. If there are too few to go round, they are spread along the list."""
        stride = max(1, len(self.nodes) / self.simulators)
        return [self.nodes[int(index * stride) % len(self.nodes)] for index in range(self.simulators)]


def reserved_cpus(simulators: int, nodes: dict[str, float]) -> float:
    """A whole CPU for each simulator, or less if after losing a node they would hold every CPU and starve the tasks."""
    crowd = math.ceil(simulators / max(1, len(nodes) - 1))
    return math.floor(100 * min(1, max(0, min(nodes.values()) - 1) / crowd)) / 100


def lay_out(setup: work.Setup, nodes: dict[str, float], simulators: int, most_nodes: int) -> list[Layout]:
    count, ids = min(simulators, math.ceil(len(nodes) / most_nodes)), list(nodes)

    def shares(total: int):
        return itertools.pairwise(total * number // count for number in range(count + 1))

    cpus = reserved_cpus(simulators, nodes)
    return [
        Layout(setup._replace(seed=setup.seed + number, first_simulator=first), ids[slice(*span)], end - first, cpus)
        for number, (span, (first, end)) in enumerate(zip(shares(len(ids)), shares(simulators), strict=True))
    ]


class Ending(NamedTuple):
    """How one rollout ended: with an episode, or with a failure."""

    simulator: int
    outcome: Episode | str
    was_last: bool


class Section:
    def __init__(self, layout: Layout, weights: work.Weights | None):
        """Starts the actors and the chains of rollouts. Given no `weights`, it starts the learner too."""
        self._setup = setup = layout.setup
        self._collector = Collector(setup.engine, setup.trace_folder, layout.nodes)
        engine, homes = Engine(setup.engine, setup.declared), layout.homes()
        classes = {}

        def start(cls, node: str, cpus: float, *args):
            if cls not in classes:
                classes[cls] = engine.actor(cls, deterministic=True, num_cpus=cpus)
            return engine.near(node, classes[cls]).remote(*args)

        kind: type = work.Simulator
        if setup.physics_per_ms:
            from .physics import Simulator  # Nothing else needs MuJoCo.

            kind = Simulator

        with engine.batch():
            self._simulators = [start(kind, home, layout.cpus_each, setup, index) for index, home in enumerate(homes)]
        self._services = work.Services(
            learner=start(work.Herald, layout.nodes[-1], 0, setup, weights)
            if weights
            else start(work.Learner, layout.nodes[-1], 0, setup),
            shards=[start(model.ReplayShard, layout.nodes[n], 0, setup.seed, n) for n in range(layout.shards)],
        )
        weights = weights or self._get(self._services.learner.weights.remote())
        rollout = work.remotes(setup.engine, setup.declared).rollout
        # The simulator of each rollout that is awaited. Only the first of a chain is told where to run.
        with engine.batch():
            self._pending = {
                engine.near(home, rollout).remote(simulator, setup, self._services, index, 0, weights, 0, 0): index
                for index, (simulator, home) in enumerate(zip(self._simulators, homes, strict=True))
            }

    def services(self) -> work.Services:
        return self._services

    def follow(self, seconds: float) -> list[Ending]:
        """The rollouts that have ended, after so long. They go on whether or not anyone keeps up."""
        refs = list(self._pending)
        ready, _ = self._api.wait(refs, num_returns=len(refs), timeout=seconds)
        return [self._take(ref) for ref in ready]

    def fetch_samples(self) -> None:
        self._collector.fetch()

    def final_states(self) -> FinalStates:
        learner, shards = self._services
        with Engine(self._setup.engine, declared=False).batch():
            states = [actor.state.remote() for actor in (learner, *shards, *self._simulators)]
        learner_state, *others = self._get(states)
        return FinalStates(others[len(shards) :], others[: len(shards)], learner_state)

    def samples(self, first_simulators: list[int]) -> dict[int, work.Ref]:
        """What its machines noted, by the number of the section that it is about: a simulator may move anywhere."""
        samples = self._collector.finish()
        about = np.searchsorted(first_simulators, trace.split_call_id(samples["call"])[1], side="right") - 1
        return {number: self._api.put(samples[about == number]) for number in np.unique(about).tolist()}

    def clean_up(self) -> None:
        removals = self._collector.clean_up()
        self._api.wait(removals, num_returns=len(removals), timeout=PATIENCE_S)

    @property
    def _api(self):
        return work.remotes(self._setup.engine, self._setup.declared).api

    def _get(self, refs):
        return self._api.get(refs, timeout=PATIENCE_S)

    def _take(self, ref: work.Ref) -> Ending:
        index = self._pending.pop(ref)
        try:
            episode, successor = self._api.get(ref)
        except Exception as error:
            return Ending(index, describe_failure(f"a rollout of simulator {index}", error), was_last=True)
        if successor is not None:
            self._pending[successor] = index
        return Ending(index, episode, was_last=successor is None)
