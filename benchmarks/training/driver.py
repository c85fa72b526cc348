"""Starts the sections, paces the learner, and writes down what happens."""

import itertools
import secrets
import threading
import time
from collections.abc import Callable, Collection, Sequence

import numpy as np

from . import figures, model, trace, work
from .check import check, weights_seeds
from .engines import Engine
from .record import Record, Spool, Update, Window, describe_failure
from .report import Progress
from .section import PATIENCE_S, Ending, Section, lay_out

SECTION_NODES = 50
WARM_UP_EPISODES = 2
UPDATE_PERIOD_S = 0.5
FETCH_PERIOD_S = 2.0
POLL_PERIOD_S = 0.1
BRANCH_POLL_PERIOD_S = 1.0
# The survivors of one fault are counted this long before the next.
STAGE_MARGIN_S = 1.0


class Periodic:
    """Does a chore again and again, in a thread of its own so that a stalled chore stalls nothing else."""

    def __init__(self, chore: Callable[[], None], period_s: float, failures: list[str]):
        self._chore, self._period_s, self._failures = chore, period_s, failures
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._repeat, daemon=True)
        self._thread.start()

    def stop(self) -> None:
        self._stopping.set()
        self._thread.join()

    def _repeat(self) -> None:
        try:
            while not self._stopping.wait(self._period_s):
                self._chore()
        except Exception as error:
            self._failures.append(describe_failure(self._chore.__name__, error))


def judge(
    setup: work.Setup, record: Record, seeds: list[int], pieces: list[work.Ref], window: Window, spared: Collection[str]
) -> figures.Tally:
    """Checks one section's answers, and sums up its samples."""
    samples = np.concatenate([np.empty(0, trace.SAMPLE), *work.remotes(setup.engine, setup.declared).api.get(pieces)])
    samples["call"] -= np.uint64(trace.call_id(trace.Kind(0), setup.first_simulator, 0))
    is_ours = trace.split_call_id(samples["call"])[1] < len(record.episodes)
    verdict = check(record, seeds)
    if not is_ours.all():
        verdict.problems.append(f"{np.count_nonzero(~is_ours)} timings, or excerpts of them, are damaged or lost")
    return figures.tally(record, verdict, samples[is_ours], window, spared)


class Driver:
    def __init__(
        self,
        engine: Engine,
        declared: bool,
        seed: int,
        simulators: int,
        progress: Progress,
        section_nodes: int = SECTION_NODES,
        lasting: bool = False,
        physics_per_ms: float = 0,
    ):
        """A `lasting` run takes no timings and keeps its record on disk, so that only the engine could grow."""
        self._engine, self._api, self._progress = engine, engine.api, progress
        self._launched_s = time.time()
        self._nodes = engine.working_nodes()
        # The same path on every machine, whatever its nodes' environments say.
        folder = None if lasting else f"/dev/shm/upwell-training-{secrets.token_hex(8)}"
        setup = work.Setup(engine.name, declared, seed, folder, physics_per_ms=physics_per_ms)
        self._layouts = lay_out(setup, self._nodes, simulators, section_nodes)
        new_list = Spool if lasting else list
        self.records = [
            Record(layout.setup.seed, layout.shards, [new_list() for _ in range(layout.simulators)], new_list())
            for layout in self._layouts
        ]
        for record in self.records:
            record.physics_per_ms = physics_per_ms
        self._unfinished = [set(range(layout.simulators)) for layout in self._layouts]
        self._episodes = 0

        self._own = Section(self._layouts[0], None)
        branch = engine.actor(Section, num_cpus=0)
        weights = self._own.services().learner.weights.remote()
        self._branches = [
            engine.near(layout.nodes[len(layout.nodes) // 2], branch).remote(layout, weights)
            for layout in self._layouts[1:]
        ]
        self._services = self._ask_all("services")
        # The section of each call to `follow` that is awaited.
        self._following = {self._follow_branch(number): number for number in range(1, len(self._layouts))}

    def run(
        self,
        seconds: float,
        fault: Callable[[], float] | None,
        start_at_s: float | None = None,
        until: Callable[[], bool] = lambda: False,
        faults_at_s: Sequence[float] = (),
    ) -> Window:
        """`fault` strikes half way and returns when it did. Others may come from outside, so long after the start.

        `until` cuts the run short.
        """
        failures = self.records[0].failures
        updates = Periodic(self._update, UPDATE_PERIOD_S, failures)
        fetches = Periodic(self._fetch_samples, FETCH_PERIOD_S, failures)
        if start_at_s is None:
            self._follow("warming up", PATIENCE_S, until=self._is_warm)
        else:
            self._follow("waiting for the start", start_at_s - time.time())
        start_s = time.time()
        self._follow("running", faults_at_s[0] if faults_at_s else seconds / 2, until)
        stages = self._follow_stages(start_s, [*faults_at_s, seconds])
        fault_s = stages[0].fault_s if stages else fault() if fault else None
        self._follow("running after the fault" if fault else "running", start_s + seconds - time.time(), until)
        end_s = time.time()
        surviving_share = self._surviving_share()
        updates.stop()
        try:
            self._wind_down()
        except Exception as error:
            failures.append(describe_failure("ending the run", error))
        fetches.stop()
        surviving_share = min(surviving_share, self._surviving_share())
        return Window(start_s, end_s, fault_s, surviving_share, self._launched_s, stages)

    def judge(self, window: Window, spared: Collection[str]) -> list[figures.Tally]:
        """Each section is checked on one of its own nodes, and the first one here."""
        found = self._ask_all("samples", [layout.setup.first_simulator for layout in self._layouts])
        seeds, task = weights_seeds(self.records[0]), self._engine.task(judge, num_cpus=0)
        own, *others = [
            (layout.setup, record, seeds, [pieces[number] for pieces in found if number in pieces], window, spared)
            for number, (layout, record) in enumerate(zip(self._layouts, self.records, strict=True))
        ]
        judging = [
            self._engine.near(layout.nodes[0], task).remote(*case)
            for layout, case in zip(self._layouts[1:], others, strict=True)
        ]
        self._ask_all("clean_up")
        return [judge(*own), *self._api.get(judging)]

    def _get(self, refs):
        return self._api.get(refs, timeout=PATIENCE_S)

    def _ask_all(self, method: str, *args) -> list:
        with self._engine.batch():
            asked = [getattr(branch, method).remote(*args) for branch in self._branches]
        return [getattr(self._own, method)(*args), *self._get(asked)]

    def _follow_stages(self, start_s: float, edges_s: list[float]) -> tuple[Window, ...]:
        stages = []
        for number, (from_s, to_s) in enumerate(itertools.pairwise(edges_s), start=1):
            self._follow(f"running after fault {number}", start_s + to_s - STAGE_MARGIN_S - time.time())
            stages.append(Window(start_s, start_s + to_s, start_s + from_s, self._surviving_share()))
        return tuple(stages)

    def _surviving_share(self) -> float:
        return sum(self._engine.working_nodes().values()) / sum(self._nodes.values())

    def _is_warm(self) -> bool:
        return all(
            len(record.episodes[index]) >= WARM_UP_EPISODES
            for record, unfinished in zip(self.records, self._unfinished, strict=True)
            for index in unfinished
        )

    def _follow(self, phase: str, seconds: float, until: Callable[[], bool] = lambda: False) -> None:
        deadline_s = time.monotonic() + seconds
        while any(self._unfinished) and not until() and (left_s := deadline_s - time.monotonic()) > 0:
            pause_s = min(left_s, POLL_PERIOD_S)
            if self._unfinished[0]:
                self._write_down(0, self._own.follow(pause_s))
                pause_s = 0
            if refs := list(self._following):
                for ref in self._api.wait(refs, num_returns=len(refs), timeout=pause_s)[0]:
                    self._write_down(number := self._following.pop(ref), self._get(ref))
                    if self._unfinished[number]:
                        self._following[self._follow_branch(number)] = number
            self._progress.show(phase, self._episodes, len(self.records[0].updates))

    def _follow_branch(self, number: int) -> work.Ref:
        return self._branches[number - 1].follow.remote(BRANCH_POLL_PERIOD_S)

    def _write_down(self, number: int, endings: list[Ending]) -> None:
        record = self.records[number]
        for simulator, outcome, was_last in endings:
            if isinstance(outcome, str):
                record.failures.append(outcome)
            else:
                record.episodes[simulator].append(outcome)
                self._episodes += 1
            if was_last:
                self._unfinished[number].remove(simulator)

    def _fetch_samples(self) -> None:
        for branch in self._branches:
            branch.fetch_samples.remote()
        self._own.fetch_samples()

    def _update(self) -> None:
        """The learner learns from the replay shards of one section after another, and every herald is told."""
        sampled = len(self.records[0].updates) % len(self.records)
        learner, *heralds = (services.learner for services in self._services)
        refs = [shard.sample.remote() for shard in self._services[sampled].shards]
        receipt, *samples = self._get([learner.learn.remote(*refs), *refs])
        checksums = [model.checksum(fragment) for _, fragment in samples]
        with self._engine.batch():
            weights = learner.weights.remote() if heralds else None
            announced = [herald.announce.remote(checksums, weights) for herald in heralds]
        for number, (record, answer) in enumerate(zip(self.records, [receipt, *self._get(announced)], strict=True)):
            record.updates.append(Update([given for given, _ in samples if number == sampled], checksums, answer))

    def _wind_down(self) -> None:
        stops = self._get([services.learner.stop.remote() for services in self._services])
        self._follow("finishing the last episodes", PATIENCE_S)
        for record, stop, unfinished in zip(self.records, stops, self._unfinished, strict=True):
            record.stop = stop
            record.failures += [f"a rollout of simulator {index} never ended" for index in sorted(unfinished)]
        for record, final in zip(self.records, self._ask_all("final_states"), strict=True):
            record.final = final
