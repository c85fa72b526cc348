"""What a client's threads do: one short scenario after another, drawn at random.

A scenario holds each ref until it has read it, unless the submission is marked `dropped`. So if the client is killed,
another driver must be able to read the rest by ID.
"""

import collections
import functools
import itertools
import random
import time
from pathlib import Path

import upwell
from chaos.clients import extras, imaged, jobs, ordinary, programs, races, shortcuts, unwaiting
from chaos.clients.maker import Maker
from chaos.clients.programs import Board, Ledger, Relay
from chaos.clients.recorder import Named, Recorder
from upwell.util.scheduling_strategies import PlacementGroupSchedulingStrategy

NAMESPACE = "chaos"
SHARED_LEDGERS = {"shared-plain": False, "shared-declared": True}

LARGE_BYTES = 100_000
# How many refs a thread keeps, to read them again after later faults.
KEPT_REFS = 40
# A published value stays to the end of the run, so these bound what an hour leaves on the disks.
PUBLISH_GAP_S = 1
PUBLISH_BYTES_PER_S = 3_000
# Either side of the 32 calls that a rollout may be ahead of the log.
LOCK_STEPS = (20, 120)
INTERRUPTION_GAP_S = (0.05, 0.5)
SPRINT_STEPS = (40, 400)
SPRINT_ENDINGS = ["kill", "kill", "cancel", "force"]
LITTERS = (10, 60)
# Children and seconds of pause. The long one holds more than fits in a letter, and lasts until a fault may find it.
SWARMS = {(400, 0): 4, (7_000, 1.5): 1}
# A busy actor has this many calls open. It is restarted after each span, of which the first outlasts a checkpoint.
BUSY_CALLS, BUSY_S = 4, (3.5, 0.5)
ORDINARY_ITEMS, ORDINARY_PAUSES_S = (8, 40), [0, 0, 0, 0.1, 3]
UNWAITING_ITEMS = (200, 400, 600)
JOB_STEPS = (10, 40)


def open_shared_ledger(recorder: Recorder, name: str):
    options = {"name": name, "lifetime": "detached", "get_if_exists": True, "deterministic": SHARED_LEDGERS[name]}
    return recorder.do("open", Ledger.options(**options).remote, _actor_id, actor=name)


def read_history(recorder: Recorder, name: str, ledger_name: str, ledger) -> None:
    """Only once every call to the ledger has been answered."""
    recorder.read(recorder.submit(name, "history", ledger.history.remote, ledger=ledger_name))


def _actor_id(handle) -> dict:
    return {"id": handle._actor_id.hex()}


class Workload:
    def __init__(self, recorder: Recorder, address: str, prefix: str, seed: int) -> None:
        self.recorder, self._address = recorder, address
        self.random = random.Random(f"{seed} {prefix}")
        self.make = Maker(recorder, prefix, self.random)
        self._kept: list[tuple[Named, bool]] = []
        self._publish_after = 0.0
        recorder.do("open", shortcuts.open_onlooker, _actor_id, actor=shortcuts.ONLOOKER)

    def step(self) -> None:
        weights = {
            self.tasks: 4,
            self.chain: 3,
            self.nested: 3,
            self.many_readers: 3,
            self.read_again: 6,
            self.false_declaration: 1,
            self.errors: 0.3,
            self.private_actor: 1.5,
            self.shared_actor: 1.5,
            self.lock_step: 1,
            self.names: 0.3,
            self.placement_group: 0.7,
            self.stream: 0.7,
            self.cancellation: 0.7,
            self.overlapping_calls: 0.7,
            self.brood: 1.5,
            self.sprint: 1.5,
            self.ended_sprint: 0.7,
            self.reused_name: 0.3,
            self.racing_errors: 0.6,
            self.heckled_rollout: 1,
            self.busy_actor: 0.25,
            self.viewed_actor: 0.5,
            self.swarm: 0.6,
            self.ordinary_program: 3,
            self.moved_files: 0.5,
            self.unreplayable_programs: 0.5,
            self.imaged_program: 0.6,
            self.unwaiting_program: 1,
            self.mended_job: 0.3,
        }
        self.random.choices(list(weights), list(weights.values()))[0]()

    def tasks(self) -> None:
        def submit():
            makers = [self.make.seeded, self.make.unseeded, self.make.put, self.make.fragile]
            return [self.random.choice(makers)() for _ in range(self.random.randint(1, 12))]

        for named in self.make.maybe_batched(submit):
            self._read_and_keep(named)

    def chain(self) -> None:
        """Only the last link is held, so rebuilding it needs lineage that nothing else keeps."""

        def submit():
            link = self.random.choice([self.make.seeded, self.make.unseeded, self.make.put])(dropped=True)
            for _ in range(self.random.randint(1, 8)):
                link = self.make.seeded(link, dropped=True)
            return self.make.seeded(link)

        self._read_and_keep(self.make.maybe_batched(submit))

    def nested(self) -> None:
        name, depth, options = self.make.name(), self.random.randint(1, 2), self.make.options()
        size = min(self.make.size(), 3 * LARGE_BYTES)
        send = programs.tree.options(**options).remote
        root = self.recorder.submit(name, "tree", lambda: send(name, size, depth), size=size, depth=depth, **options)
        value = self.recorder.read(root)
        for child in value["children"].items() if value else []:
            self._read_and_keep(Named(*child))

    def many_readers(self) -> None:
        source = self.make.unseeded()
        readers = [self.make.seeded(source, scheduling_strategy="SPREAD") for _ in range(3)]
        for named in [source, *readers]:
            self._read_and_keep(named)

    def read_again(self) -> None:
        for named, may_be_input in self.random.sample(self._kept, min(3, len(self._kept))):
            if may_be_input:
                fragile = self.random.random() < 0.3
                self.recorder.read(
                    self.make.fragile(named) if fragile else self.make.seeded(named, scheduling_strategy="SPREAD")
                )
            self.recorder.read(named)

    def false_declaration(self) -> None:
        name, send = self.make.name(), programs.unseeded.options(deterministic=True, scheduling_strategy="SPREAD")
        named = self.recorder.submit(name, "liar", lambda: send.remote(name, LARGE_BYTES, 0), size=LARGE_BYTES)
        self._read_and_keep(named, may_be_input=False)

    def errors(self) -> None:
        name, kind = self.make.name(), self.random.choice(["raises", "crashes"])
        named = self.recorder.submit(name, kind, lambda: getattr(programs, kind).remote(name))
        self._read_and_keep(named, may_be_input=False)

    def private_actor(self) -> None:
        name, options = self.make.name(), self.make.options()
        checkpoint = self.random.choice(["auto", "pickle", "every_call"])
        ledger = self.recorder.do("create", Ledger.options(checkpoint=checkpoint, **options).remote, actor=name)
        for _ in range(self.random.randint(1, 3)):
            self._use_ledger(name, ledger)
        read_history(self.recorder, self.make.name(), name, ledger)

    def shared_actor(self) -> None:
        name = self.random.choice(list(SHARED_LEDGERS))
        self._use_ledger(name, open_shared_ledger(self.recorder, name))

    def lock_step(self) -> None:
        """A declared rollout has a declared actor almost to itself, and so is shown replies to calls not yet saved.

        The driver's calls come now and then, so that some are on their way when the actor's machine fails.
        """
        name, send = self.make.name(), Ledger.options(deterministic=True, scheduling_strategy="SPREAD").remote
        ledger = self.recorder.do("create", send, actor=name)
        steps = self.random.randint(*LOCK_STEPS)
        rollout = self.make.planned_rollout(name, ledger, {"deterministic": True}, steps, steps, races=False)
        self._interrupt(rollout, name, ledger)

    def sprint(self) -> None:
        """As in lock step, but quicker, and with replies that escape from the rollout."""
        name, send = self.make.name(), shortcuts.QuickLedger.options(deterministic=True, scheduling_strategy="SPREAD")
        ledger, steps = self.recorder.do("create", send.remote, actor=name), self.random.randint(*SPRINT_STEPS)
        rollout = self.make.seeded_rollout(
            shortcuts.sprint, name, ledger, steps, False, races=False, deterministic=True
        )
        self._interrupt(rollout, name, ledger)
        self._follow_escapes(rollout)

    def ended_sprint(self) -> None:
        name, folder = self.make.name(), self.recorder.writer.folder
        plan = {"name": name, "pause_s": self.random.uniform(0, 0.3), "how": self.random.choice(SPRINT_ENDINGS)}
        act = functools.partial(shortcuts.end_a_sprint, folder=folder, **plan)
        self.recorder.do("end-a-sprint", act, dict, **plan)

    def brood(self) -> None:
        name, size, send = (
            self.make.name(),
            self.make.size(),
            shortcuts.brood.options(scheduling_strategy="SPREAD").remote,
        )
        arguments = name, size, self.recorder.writer.folder, self.random.randint(*LITTERS)
        self._follow_escapes(self.recorder.submit(name, "brood", lambda: send(*arguments), size=size))

    def reused_name(self) -> None:
        name = self.make.name()
        self.recorder.do("reuse-a-name", lambda: shortcuts.reuse_a_name(name), dict, name=name)

    def names(self) -> None:
        name, do = self.make.name(), self.recorder.do
        create = Ledger.options(name=name).remote
        ledger = do("open", create, _actor_id, actor=name)
        do("claim-taken-name", create, actor=name)
        do("open", lambda: upwell.get_actor(name), _actor_id, actor=name)
        do("kill", lambda: upwell.kill(ledger), actor=name)
        do("call-killed-actor", lambda: upwell.get(ledger.history.remote()), actor=name)

    def placement_group(self) -> None:
        """An actor and some tasks, whose bundles must be made anew whenever a fault takes their nodes."""
        name, bundles = self.make.name(), [{"desk": 1}] * 3
        group = self.recorder.do("reserve", lambda: upwell.util.placement_group(bundles, "STRICT_SPREAD"), group=name)

        def seat(index: int) -> dict:
            place = {"scheduling_strategy": PlacementGroupSchedulingStrategy(group, index)}
            return self.make.options() | place | {"num_cpus": 0, "resources": {"desk": 1}}

        def submit() -> Named:
            task, size, folder = self.make.name(), self.make.size(), self.recorder.writer.folder
            options = seat(self.random.choice([-1, 1, 2])) | {"runtime_env": {"env_vars": {"GROUP": name}}}
            send = programs.seated.options(**options).remote
            return self.recorder.submit(task, "seeded", lambda: send(task, size, name, folder), size=size, inputs=[])

        ledger = self.recorder.do("create", Ledger.options(**seat(0)).remote, actor=name)
        tasks = [submit() for _ in range(self.random.randint(4, 16))]
        self._use_ledger(name, ledger)
        for named in tasks:
            self._read_and_keep(named)
        read_history(self.recorder, self.make.name(), name, ledger)
        self.recorder.do("remove", lambda: upwell.util.remove_placement_group(group), group=name)

    def stream(self) -> None:
        plan = {
            "name": self.make.name(),
            "size": min(self.make.size(), 3 * LARGE_BYTES),
            "length": self.random.randint(5, 30),
            "source": self.random.choice(["seeded", "recorded", "recorded", "noise"]),
            "backpressure": self.random.choice([-1, 1, 4]),
        }
        marker = self.random.choice([None, self._marker()])
        self.recorder.do("stream", lambda: extras.read_stream(marker, **plan), dict, **plan)

    def cancellation(self) -> None:
        pause_s, force = self.random.uniform(0, 0.2), self.random.random() < 0.3
        self.recorder.do("cancel-tasks", lambda: extras.cancel_tasks(pause_s, force), lambda it: {"result": it})
        name, cancelled = self.make.name(), [self.random.random() < 0.4 for _ in range(20)]
        self.recorder.do("cancel-calls", lambda: extras.cancel_calls(name, cancelled), dict, cancelled=cancelled)

    def overlapping_calls(self) -> None:
        """Each call has its own caller, since they keep no order. Threads that overlap would not replay exactly."""
        name, is_async = self.make.name(), self.random.random() < 0.75
        kind = extras.AsyncLedger if is_async else extras.ThreadedLedger.options(max_concurrency=4)
        ledger = self.recorder.do("create", kind.options(scheduling_strategy="SPREAD").remote, actor=name)
        for _ in range(self.random.randint(2, 8)):
            wave = [self.make.calls(name, ledger, at_most=1) for _ in range(8 if is_async else 1)]
            for (named,) in wave:
                self.recorder.read(named)
        read_history(self.recorder, self.make.name(), name, ledger)

    def racing_errors(self) -> None:
        name = self.make.name()
        self.recorder.do("outrun", lambda: races.outrun_a_straggler(name), dict, name=name)
        ledger = self.recorder.do("create", Ledger.options(**self.make.options()).remote, actor=name)
        options, steps = self.make.options(), self.random.randint(3, 8)
        self._interrupt(
            self.make.seeded_rollout(races.gambler, name, ledger, steps, races=True, **options), name, ledger
        )

    def heckled_rollout(self) -> None:
        """Cancellations and restarts meet the calls of one task, or of a row of them."""
        name, send = self.make.name(), shortcuts.QuickLedger.options(deterministic=True, scheduling_strategy="SPREAD")
        ledger, steps = self.recorder.do("create", send.remote, actor=name), self.random.randint(*SPRINT_STEPS)
        program, more = self.random.choice([(races.relay_race, []), (shortcuts.sprint, [False])])
        rollout = self.make.seeded_rollout(program, name, ledger, steps, *more, races=False, deterministic=True)

        def heckle() -> list[Named]:
            if self.random.random() < 0.2:
                self._restart(name, ledger)
            call = self.make.call(name, ledger, self.make.name(), 0, cancelled=True)
            self.recorder.do("cancel", lambda: upwell.cancel(call.ref), name=call.name)
            return [call]

        self._interrupt(rollout, name, ledger, heckle)

    def busy_actor(self) -> None:
        name, caller, send = (
            self.make.name(),
            self.make.name(),
            races.BusyLedger.options(scheduling_strategy="SPREAD"),
        )
        ledger = self.recorder.do("create", lambda: send.remote(self.recorder.writer.folder), actor=name)
        calls, steps = collections.deque(), itertools.count()
        for span_s in BUSY_S:
            deadline = time.monotonic() + span_s
            while time.monotonic() < deadline:
                calls.append(self.make.call(name, ledger, caller, next(steps)))
                if len(calls) > BUSY_CALLS:
                    self.recorder.read(calls.popleft())
            self._restart(name, ledger)
        for named in calls:
            self.recorder.read(named)
        read_history(self.recorder, self.make.name(), name, ledger)

    def viewed_actor(self) -> None:
        name, checkpoint = self.make.name(), self.random.choice(["auto", "every_call"])
        send = races.ViewLedger.options(checkpoint=checkpoint, **self.make.options()).remote
        ledger = self.recorder.do("create", lambda: send(self.recorder.writer.folder), actor=name)
        for _ in range(2):
            self._use_ledger(name, ledger)
            self._restart(name, ledger)
        read_history(self.recorder, self.make.name(), name, ledger)

    def swarm(self) -> None:
        name, send = self.make.name(), races.swarm.options(**self.make.options()).remote
        (plan,) = self.random.choices(list(SWARMS), list(SWARMS.values()))
        folder = self.recorder.writer.folder
        self._follow_escapes(self.recorder.submit(name, "swarm", lambda: send(name, 0, folder, *plan), size=0))

    def ordinary_program(self) -> None:
        kind, count = self.random.choice(ordinary.KINDS), self.random.randint(*ORDINARY_ITEMS)
        act = functools.partial(ordinary.run, kind, count, self.random.choice(ORDINARY_PAUSES_S), self._marker())
        self.recorder.do("ordinary", act, dict, program=kind, count=count)

    def imaged_program(self) -> None:
        kind, count = self.random.choice(list(imaged.KINDS)), self.random.randint(*ORDINARY_ITEMS)
        act = functools.partial(imaged.run, kind, count, self._marker())
        self.recorder.do("ordinary", act, dict, program=kind, count=count)

    def unwaiting_program(self) -> None:
        kind, count = self.random.choice(list(unwaiting.KINDS)), self.random.choice(UNWAITING_ITEMS)
        act = functools.partial(unwaiting.KINDS[kind], count, self._marker())
        self.recorder.do("ordinary", act, dict, program=kind, count=count)

    def mended_job(self) -> None:
        name, steps = self.make.name(), self.random.randint(*JOB_STEPS)
        job = jobs.Job(self._address, name, self.recorder.writer.folder / f"job-{name}")
        self.recorder.do("job", lambda: job.run(steps), dict, name=name, steps=steps)

    def moved_files(self) -> None:
        count = self.random.randint(*ORDINARY_ITEMS)
        act = functools.partial(ordinary.run_mover, count, self._marker())
        self.recorder.do("ordinary", act, dict, program="moved-files", count=count)

    def unreplayable_programs(self) -> None:
        do, name, count = self.recorder.do, self.make.name(), self.random.randint(*ORDINARY_ITEMS)
        send = functools.partial(ordinary.experiment.remote, name, self._marker())
        do("ordinary", lambda: upwell.get(send()), dict, program="experiment", count=1)
        checkpoint = self.random.choice(["auto", "every_call"])
        do("fickle", lambda: ordinary.run_fickle(count, checkpoint), dict, count=count, checkpoint=checkpoint)
        do("trial", lambda: ordinary.run_trial(count), dict, count=count)

    def _marker(self) -> Path:
        """A task makes it as it dies, so that it dies only once."""
        return self.recorder.writer.folder / f"died-{self.make.name()}"

    def _restart(self, name: str, ledger) -> None:
        self.recorder.do("restart", lambda: upwell.kill(ledger, no_restart=False), actor=name)

    def _interrupt(self, rollout: Named, name: str, ledger, heckle=list) -> None:
        calls = []
        while not upwell.wait([rollout.ref], timeout=self.random.uniform(*INTERRUPTION_GAP_S))[0]:
            calls += heckle() + self.make.calls(name, ledger, at_most=1)
        for named in [rollout, *calls]:
            self.recorder.read(named)
        read_history(self.recorder, self.make.name(), name, ledger)

    def _follow_escapes(self, named: Named) -> None:
        if value := self.recorder.read(named):
            folder = self.recorder.writer.folder
            self.recorder.do("follow", lambda: shortcuts.look_at_returned(folder, value), name=named.name)
            self._keep(named, may_be_input=True)

    def _use_ledger(self, name: str, ledger) -> None:
        """Rollouts, this driver and perhaps another actor all call it at once."""
        rollouts = [self.make.rollout(name, ledger) for _ in range(self.random.randint(0, 2))]
        calls = self.make.calls(name, ledger)
        if self.random.random() < 0.3:
            send = Relay.options(**self.make.options()).remote
            calls += self.make.calls(name, self.recorder.do("create", lambda: send(ledger), actor=self.make.name()))
        for named in calls:
            self.recorder.read(named)
        for named in rollouts:
            if self.recorder.read(named):
                self._keep(named, may_be_input=True)

    def _read_and_keep(self, named: Named, may_be_input: bool = True) -> None:
        value = self.recorder.read(named)
        self._keep(named, may_be_input and value is not None)
        if value and len(value["body"]) <= 3 * LARGE_BYTES and time.monotonic() > self._publish_after:
            self._publish_after = time.monotonic() + PUBLISH_GAP_S + len(value["body"]) / PUBLISH_BYTES_PER_S
            self._swap_ids(named)

    def _keep(self, named: Named, may_be_input: bool) -> None:
        """Few displace an older one, so that a ref is kept through several faults."""
        if len(self._kept) < KEPT_REFS:
            self._kept.append((named, may_be_input))
        elif self.random.random() < 0.1:
            self._kept[self.random.randrange(KEPT_REFS)] = named, may_be_input

    def _swap_ids(self, named: Named) -> None:
        post, pick = (named.name, self.recorder.publish(named)), self.random.getrandbits(16)
        open_board = Board.options(name="board", lifetime="detached", get_if_exists=True).remote
        board = self.recorder.do("open", open_board, _actor_id, actor="board")
        self.recorder.read_by_id(*self.recorder.do("swap", lambda: upwell.get(board.swap.remote(post, pick))))
