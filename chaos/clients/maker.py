"""The submissions that scenarios are made of, each with a new name and with sizes and options drawn at random."""

import functools
import itertools
import random

import upwell
from chaos.clients import programs
from chaos.clients.recorder import Named, Recorder

# Either side of the size at which a value leaves the log, and well beyond it.
SIZES_BYTES = {0: 50, 1_000: 25, 30_000: 5, 40_000: 10, 300_000: 8, 3_000_000: 2}


class Maker:
    def __init__(self, recorder: Recorder, prefix: str, rng: random.Random) -> None:
        self.recorder, self.random = recorder, rng
        self._names = (f"{prefix}.{number}" for number in itertools.count())

    def name(self) -> str:
        return next(self._names)

    def seeded_rollout(self, program, ledger_name: str, ledger, steps: int, *more, races: bool, **options) -> Named:
        """Submits a rollout that has no unseeded step."""
        name, size, send = self.name(), self.size(), program.options(**options).remote
        arguments = name, size, ledger, self.recorder.writer.folder, steps, *more
        spec = {"ledger": ledger_name, "size": size, "steps": steps, "seeded_steps": steps, "races": races, **options}
        return self.recorder.submit(name, "rollout", lambda: send(*arguments), **spec)

    def calls(self, ledger_name: str, callee, at_most: int = 12) -> list[Named]:
        call = functools.partial(self.call, ledger_name, callee, self.name())
        return self.maybe_batched(lambda: [call(step) for step in range(self.random.randint(1, at_most))])

    def call(self, ledger_name: str, callee, caller: str, step: int, **more) -> Named:
        spec, send = {"caller": caller, "step": step, "action": f"{self.random.getrandbits(32):x}"}, callee.apply.remote
        name = f"{caller}#{step}"
        return self.recorder.submit(name, "call", lambda: send(*spec.values()), ledger=ledger_name, **spec, **more)

    def rollout(self, ledger_name: str, ledger) -> Named:
        options, steps = self.options(), self.random.randint(4, 24)
        seeded_steps = steps if options["deterministic"] else self.random.choice([0, steps // 2, steps])
        return self.planned_rollout(ledger_name, ledger, options, steps, seeded_steps, self.random.random() < 0.25)

    def planned_rollout(
        self, ledger_name: str, ledger, options: dict, steps: int, seeded_steps: int, races: bool
    ) -> Named:
        name, size, folder = self.name(), self.size(), self.recorder.writer.folder
        plan = {"steps": steps, "seeded_steps": seeded_steps, "races": races}
        send, spec = (
            programs.rollout.options(**options).remote,
            {"ledger": ledger_name, "size": size, **plan, **options},
        )
        return self.recorder.submit(name, "rollout", lambda: send(name, size, ledger, folder, **plan), **spec)

    def seeded(self, *inputs: Named, dropped: bool = False, **options) -> Named:
        name, size, pause_s, options = self.name(), self.size(), self._pause_s(), self.options() | options
        send, refs = programs.seeded.options(**options).remote, [one.ref for one in inputs]
        spec = {"size": size, "inputs": [one.name for one in inputs], "dropped": dropped, **options}
        return self.recorder.submit(name, "seeded", lambda: send(name, size, pause_s, *refs), **spec)

    def fragile(self, *inputs: Named) -> Named:
        """It has no retries, and losing a machine or a disk must not use one."""
        name, send = self.name(), programs.seeded.options(max_retries=0, scheduling_strategy="SPREAD").remote
        refs, sources = [one.ref for one in inputs], [one.name for one in inputs]
        return self.recorder.submit(name, "fragile", lambda: send(name, 0, 0.02, *refs), size=0, inputs=sources)

    def unseeded(self, dropped: bool = False) -> Named:
        name, size, pause_s = self.name(), self.size(), self._pause_s()
        send = programs.unseeded.options(**self.options() | {"deterministic": False}).remote
        return self.recorder.submit(name, "unseeded", lambda: send(name, size, pause_s), size=size, dropped=dropped)

    def put(self, dropped: bool = False) -> Named:
        name, size = self.name(), self.size()
        value = programs.make(name, programs.digest(name), size)
        return self.recorder.submit(name, "put", lambda: upwell.put(value), size=size, dropped=dropped)

    def maybe_batched(self, submit):
        if self.random.random() < 0.7:
            return submit()
        with self.recorder.batch():
            return submit()

    def options(self) -> dict:
        return {
            "deterministic": self.random.random() < 0.5,
            "scheduling_strategy": self.random.choice(["DEFAULT", "SPREAD"]),
        }

    def size(self) -> int:
        return self.random.choices(list(SIZES_BYTES), list(SIZES_BYTES.values()))[0]

    def _pause_s(self) -> float:
        return self.random.choice([0, 0, 0.002, 0.02])
