"""What a client's threads do: one short scenario after another, drawn at random.

A scenario holds each ref until it has read it, unless the submission is marked `dropped`. So if the client is killed,
another driver must be able to read the rest by ID.
"""

import functools
import itertools
import random
import time

import upwell
from chaos.clients import extras, programs, shortcuts
from chaos.clients.programs import Board, Ledger, Relay
from chaos.clients.recorder import Named, Recorder
from upwell.util.scheduling_strategies import PlacementGroupSchedulingStrategy

NAMESPACE = "chaos"
SHARED_LEDGERS = {"shared-plain": False, "shared-declared": True}

# Either side of the size at which a value leaves the log, and well beyond it.
SIZES_BYTES = {0: 50, 1_000: 25, 30_000: 5, 40_000: 10, 300_000: 8, 3_000_000: 2}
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


def open_shared_ledger(recorder: Recorder, name: str):
    options = {"name": name, "lifetime": "detached", "get_if_exists": True, "deterministic": SHARED_LEDGERS[name]}
    return recorder.do("open", Ledger.options(**options).remote, _actor_id, actor=name)


def read_history(recorder: Recorder, name: str, ledger_name: str, ledger) -> None:
    """Only once every call to the ledger has been answered."""
    recorder.read(recorder.submit(name, "history", ledger.history.remote, ledger=ledger_name))


def _actor_id(handle) -> dict:
    return {"id": handle._actor_id.hex()}


class Workload:
    def __init__(self, recorder: Recorder, prefix: str, seed: int) -> None:
        self.recorder = recorder
        self.random = random.Random(f"{seed} {prefix}")
        self._names = (f"{prefix}.{number}" for number in itertools.count())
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
        }
        self.random.choices(list(weights), list(weights.values()))[0]()

    def tasks(self) -> None:
        def submit():
            makers = [self._seeded, self._unseeded, self._put, self._fragile]
            return [self.random.choice(makers)() for _ in range(self.random.randint(1, 12))]

        for named in self._maybe_batched(submit):
            self._read_and_keep(named)

    def chain(self) -> None:
        """Only the last link is held, so rebuilding it needs lineage that nothing else keeps."""

        def submit():
            link = self.random.choice([self._seeded, self._unseeded, self._put])(dropped=True)
            for _ in range(self.random.randint(1, 8)):
                link = self._seeded(link, dropped=True)
            return self._seeded(link)

        self._read_and_keep(self._maybe_batched(submit))

    def nested(self) -> None:
        name, depth, options = next(self._names), self.random.randint(1, 2), self._options()
        size = min(self._size(), 3 * LARGE_BYTES)
        send = programs.tree.options(**options).remote
        root = self.recorder.submit(name, "tree", lambda: send(name, size, depth), size=size, depth=depth, **options)
        value = self.recorder.read(root)
        for child in value["children"].items() if value else []:
            self._read_and_keep(Named(*child))

    def many_readers(self) -> None:
        source = self._unseeded()
        readers = [self._seeded(source, scheduling_strategy="SPREAD") for _ in range(3)]
        for named in [source, *readers]:
            self._read_and_keep(named)

    def read_again(self) -> None:
        for named, may_be_input in self.random.sample(self._kept, min(3, len(self._kept))):
            if may_be_input:
                fragile = self.random.random() < 0.3
                self.recorder.read(
                    self._fragile(named) if fragile else self._seeded(named, scheduling_strategy="SPREAD")
                )
            self.recorder.read(named)

    def false_declaration(self) -> None:
        name, send = next(self._names), programs.unseeded.options(deterministic=True, scheduling_strategy="SPREAD")
        named = self.recorder.submit(name, "liar", lambda: send.remote(name, LARGE_BYTES, 0), size=LARGE_BYTES)
        self._read_and_keep(named, may_be_input=False)

    def errors(self) -> None:
        name, kind = next(self._names), self.random.choice(["raises", "crashes"])
        named = self.recorder.submit(name, kind, lambda: getattr(programs, kind).remote(name))
        self._read_and_keep(named, may_be_input=False)

    def private_actor(self) -> None:
        name, options = next(self._names), self._options()
        checkpoint = self.random.choice(["auto", "auto", "every_call"])
        ledger = self.recorder.do("create", Ledger.options(checkpoint=checkpoint, **options).remote, actor=name)
        for _ in range(self.random.randint(1, 3)):
            self._use_ledger(name, ledger)
        read_history(self.recorder, next(self._names), name, ledger)

    def shared_actor(self) -> None:
        name = self.random.choice(list(SHARED_LEDGERS))
        self._use_ledger(name, open_shared_ledger(self.recorder, name))

    def lock_step(self) -> None:
        """A declared rollout has a declared actor almost to itself, and so is shown replies to calls not yet saved.

        The driver's calls come now and then, so that some are on their way when the actor's machine fails.
        """
        name, send = next(self._names), Ledger.options(deterministic=True, scheduling_strategy="SPREAD").remote
        ledger = self.recorder.do("create", send, actor=name)
        steps = self.random.randint(*LOCK_STEPS)
        rollout = self._submit_rollout(name, ledger, {"deterministic": True}, steps, steps, races=False)
        self._interrupt(rollout, name, ledger)

    def sprint(self) -> None:
        """As in lock step, but quicker, and with replies that escape from the rollout."""
        ledger_name, name, size, folder = (
            next(self._names),
            next(self._names),
            self._size(),
            self.recorder.writer.folder,
        )
        send = shortcuts.QuickLedger.options(deterministic=True, scheduling_strategy="SPREAD").remote
        ledger, steps = self.recorder.do("create", send, actor=ledger_name), self.random.randint(*SPRINT_STEPS)
        arguments = name, size, ledger, folder, steps, False
        spec = {"ledger": ledger_name, "steps": steps, "seeded_steps": steps, "races": False, "deterministic": True}
        rollout = self.recorder.submit(name, "rollout", lambda: shortcuts.sprint.remote(*arguments), size=size, **spec)
        self._interrupt(rollout, ledger_name, ledger)
        self._follow_escapes(rollout)

    def ended_sprint(self) -> None:
        name, folder = next(self._names), self.recorder.writer.folder
        plan = {"name": name, "pause_s": self.random.uniform(0, 0.3), "how": self.random.choice(SPRINT_ENDINGS)}
        act = functools.partial(shortcuts.end_a_sprint, folder=folder, **plan)
        self.recorder.do("end-a-sprint", act, dict, **plan)

    def brood(self) -> None:
        name, size, send = next(self._names), self._size(), shortcuts.brood.options(scheduling_strategy="SPREAD").remote
        arguments = name, size, self.recorder.writer.folder, self.random.randint(*LITTERS)
        self._follow_escapes(self.recorder.submit(name, "brood", lambda: send(*arguments), size=size))

    def reused_name(self) -> None:
        name = next(self._names)
        self.recorder.do("reuse-a-name", lambda: shortcuts.reuse_a_name(name), dict, name=name)

    def names(self) -> None:
        name, do = next(self._names), self.recorder.do
        create = Ledger.options(name=name).remote
        ledger = do("open", create, _actor_id, actor=name)
        do("claim-taken-name", create, actor=name)
        do("open", lambda: upwell.get_actor(name), _actor_id, actor=name)
        do("kill", lambda: upwell.kill(ledger), actor=name)
        do("call-killed-actor", lambda: upwell.get(ledger.history.remote()), actor=name)

    def placement_group(self) -> None:
        """An actor and some tasks, whose bundles must be made anew whenever a fault takes their nodes."""
        name, bundles = next(self._names), [{"desk": 1}] * 3
        group = self.recorder.do("reserve", lambda: upwell.util.placement_group(bundles, "STRICT_SPREAD"), group=name)

        def seat(index: int) -> dict:
            place = {"scheduling_strategy": PlacementGroupSchedulingStrategy(group, index)}
            return self._options() | place | {"num_cpus": 0, "resources": {"desk": 1}}

        def submit() -> Named:
            task, size, folder = next(self._names), self._size(), self.recorder.writer.folder
            options = seat(self.random.choice([-1, 1, 2])) | {"runtime_env": {"env_vars": {"GROUP": name}}}
            send = programs.seated.options(**options).remote
            return self.recorder.submit(task, "seeded", lambda: send(task, size, name, folder), size=size, inputs=[])

        ledger = self.recorder.do("create", Ledger.options(**seat(0)).remote, actor=name)
        tasks = [submit() for _ in range(self.random.randint(4, 16))]
        self._use_ledger(name, ledger)
        for named in tasks:
            self._read_and_keep(named)
        read_history(self.recorder, next(self._names), name, ledger)
        self.recorder.do("remove", lambda: upwell.util.remove_placement_group(group), group=name)

    def stream(self) -> None:
        plan = {
            "name": next(self._names),
            "size": min(self._size(), 3 * LARGE_BYTES),
            "length": self.random.randint(5, 30),
            "is_seeded": self.random.random() < 0.7,
            "backpressure": self.random.choice([-1, 1, 4]),
        }
        self.recorder.do("stream", lambda: extras.read_stream(**plan), dict, **plan)

    def cancellation(self) -> None:
        pause_s, force = self.random.uniform(0, 0.2), self.random.random() < 0.3
        self.recorder.do("cancel-tasks", lambda: extras.cancel_tasks(pause_s, force), lambda it: {"result": it})
        name, cancelled = next(self._names), [self.random.random() < 0.4 for _ in range(20)]
        self.recorder.do("cancel-calls", lambda: extras.cancel_calls(name, cancelled), dict, cancelled=cancelled)

    def overlapping_calls(self) -> None:
        """Each call has its own caller, since they keep no order. Threads that overlap would not replay exactly."""
        name, is_async = next(self._names), self.random.random() < 0.75
        kind = extras.AsyncLedger if is_async else extras.ThreadedLedger.options(max_concurrency=4)
        ledger = self.recorder.do("create", kind.options(scheduling_strategy="SPREAD").remote, actor=name)
        for _ in range(self.random.randint(2, 8)):
            wave = [self._calls(name, ledger, at_most=1) for _ in range(8 if is_async else 1)]
            for (named,) in wave:
                self.recorder.read(named)
        read_history(self.recorder, next(self._names), name, ledger)

    def _interrupt(self, rollout: Named, name: str, ledger) -> None:
        calls = []
        while not upwell.wait([rollout.ref], timeout=self.random.uniform(*INTERRUPTION_GAP_S))[0]:
            calls += self._calls(name, ledger, at_most=1)
        for named in [rollout, *calls]:
            self.recorder.read(named)
        read_history(self.recorder, next(self._names), name, ledger)

    def _follow_escapes(self, named: Named) -> None:
        if value := self.recorder.read(named):
            folder = self.recorder.writer.folder
            self.recorder.do("follow", lambda: shortcuts.look_at_returned(folder, value), name=named.name)
            self._keep(named, may_be_input=True)

    def _use_ledger(self, name: str, ledger) -> None:
        """Rollouts, this driver and perhaps another actor all call it at once."""
        rollouts = [self._rollout(name, ledger) for _ in range(self.random.randint(0, 2))]
        calls = self._calls(name, ledger)
        if self.random.random() < 0.3:
            send = Relay.options(**self._options()).remote
            calls += self._calls(name, self.recorder.do("create", lambda: send(ledger), actor=next(self._names)))
        for named in calls:
            self.recorder.read(named)
        for named in rollouts:
            if self.recorder.read(named):
                self._keep(named, may_be_input=True)

    def _calls(self, ledger_name: str, callee, at_most: int = 12) -> list[Named]:
        caller = next(self._names)

        def call(step):
            spec = {"caller": caller, "step": step, "action": f"{self.random.getrandbits(32):x}"}
            send = callee.apply.remote
            return self.recorder.submit(
                f"{caller}#{step}", "call", lambda: send(*spec.values()), ledger=ledger_name, **spec
            )

        return self._maybe_batched(lambda: [call(step) for step in range(self.random.randint(1, at_most))])

    def _rollout(self, ledger_name: str, ledger) -> Named:
        options, steps = self._options(), self.random.randint(4, 24)
        seeded_steps = steps if options["deterministic"] else self.random.choice([0, steps // 2, steps])
        return self._submit_rollout(ledger_name, ledger, options, steps, seeded_steps, self.random.random() < 0.25)

    def _submit_rollout(
        self, ledger_name: str, ledger, options: dict, steps: int, seeded_steps: int, races: bool
    ) -> Named:
        name, size, folder = next(self._names), self._size(), self.recorder.writer.folder
        plan = {"steps": steps, "seeded_steps": seeded_steps, "races": races}
        send, spec = (
            programs.rollout.options(**options).remote,
            {"ledger": ledger_name, "size": size, **plan, **options},
        )
        return self.recorder.submit(name, "rollout", lambda: send(name, size, ledger, folder, **plan), **spec)

    def _seeded(self, *inputs: Named, dropped: bool = False, **options) -> Named:
        name, size, pause_s, options = next(self._names), self._size(), self._pause_s(), self._options() | options
        send, refs = programs.seeded.options(**options).remote, [one.ref for one in inputs]
        spec = {"size": size, "inputs": [one.name for one in inputs], "dropped": dropped, **options}
        return self.recorder.submit(name, "seeded", lambda: send(name, size, pause_s, *refs), **spec)

    def _fragile(self, *inputs: Named) -> Named:
        """It has no retries, and losing a machine or a disk must not use one."""
        name, send = next(self._names), programs.seeded.options(max_retries=0, scheduling_strategy="SPREAD").remote
        refs, sources = [one.ref for one in inputs], [one.name for one in inputs]
        return self.recorder.submit(name, "fragile", lambda: send(name, 0, 0.02, *refs), size=0, inputs=sources)

    def _unseeded(self, dropped: bool = False) -> Named:
        name, size, pause_s = next(self._names), self._size(), self._pause_s()
        send = programs.unseeded.options(**self._options() | {"deterministic": False}).remote
        return self.recorder.submit(name, "unseeded", lambda: send(name, size, pause_s), size=size, dropped=dropped)

    def _put(self, dropped: bool = False) -> Named:
        name, size = next(self._names), self._size()
        value = programs.make(name, programs.digest(name), size)
        return self.recorder.submit(name, "put", lambda: upwell.put(value), size=size, dropped=dropped)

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

    def _maybe_batched(self, submit):
        if self.random.random() < 0.7:
            return submit()
        with self.recorder.batch():
            return submit()

    def _options(self) -> dict:
        return {
            "deterministic": self.random.random() < 0.5,
            "scheduling_strategy": self.random.choice(["DEFAULT", "SPREAD"]),
        }

    def _size(self) -> int:
        return self.random.choices(list(SIZES_BYTES), list(SIZES_BYTES.values()))[0]

    def _pause_s(self) -> float:
        return self.random.choice([0, 0, 0.002, 0.02])
