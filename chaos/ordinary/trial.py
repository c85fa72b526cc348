"""What a program's driver uses to load its cluster, strike it meanwhile, and check the record."""

import os
import random
import signal
import sys
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import Cluster, Fault, NotExercised, kill, worker_of
from chaos.ordinary.verdicts import EXACT, NOT_EXERCISED, WRONG

PATIENCE_S = 90
CALLS_IN_FLIGHT = 4
PAUSE_S = 0.01
RECOVERY_S = 0.3
LAST_WARNINGS_S = 1.5


class Trial:
    def __init__(self, folder: Path, is_control: bool, cpus: int, cluster: type[Cluster] = Cluster) -> None:
        self.folder = folder / "files"
        self.folder.mkdir()
        self.cluster = cluster(folder / "cluster", cpus)
        self._is_control = is_control
        ray.init(address=self.cluster.address, namespace="trial")

    def get(self, refs):
        return ray.get(refs, timeout=PATIENCE_S)

    def drive(self, call: Callable, *faults: Fault, gap: int = 60, in_flight: int = CALLS_IN_FLIGHT) -> list:
        """The replies to call(0), call(1) and so on, with `gap` of them before, between and after the faults."""
        refs, replies = [], []

        def advance() -> None:
            refs.append(call(len(refs)))
            time.sleep(PAUSE_S)
            if len(refs) - len(replies) == in_flight:
                replies.append(self.get(refs[len(replies)]))

        with ThreadPoolExecutor(1) as striker:
            for fault in [*faults, None]:
                for _ in range(gap):
                    advance()
                if fault:
                    strike = striker.submit(self.strike, fault)
                    while not strike.done():
                        advance()
                    strike.result()
        return replies + self.get(refs[len(replies) :])

    def finish(self, refs, progress, *faults: Fault, gap: int = 10):
        """The results of work under way. Each fault comes once the actor method `progress` has grown by `gap`."""
        waited_for = refs if isinstance(refs, list) else [refs]

        def is_over() -> bool:
            return not ray.wait(waited_for, num_returns=len(waited_for), timeout=0)[1]

        mark = 0
        for fault in faults:
            self.wait_until(lambda mark=mark: is_over() or self.get(progress.remote()) >= mark + gap)
            if is_over():
                self.get(refs)  # An error says more than that the fault came too late.
            self.strike(fault, is_over)
            mark = self.get(progress.remote())
        return self.get(refs)

    def strike(self, fault: Fault, is_over: Callable[[], bool] = lambda: False) -> None:
        if self._is_control:
            return
        victims = [] if is_over() else self.cluster.aim(fault)
        if is_over():
            raise NotExercised(f"{fault.victim} ended before it could be struck")
        if fault.thaws_after_s:
            kill(victims, signal.SIGSTOP)
            time.sleep(fault.thaws_after_s)
            kill(victims, signal.SIGCONT)
            print(f"Froze and thawed the node of {fault.victim}")
            return
        kill(victims)
        print(f"Killed the {'node' if fault.takes_node else 'worker'} of {fault.victim}")
        if fault.strikes_recovery:
            time.sleep(random.uniform(0, RECOVERY_S))
            self.strike(worker_of(fault.victim), is_over)

    def wait_until(self, condition: Callable[[], bool]) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while not condition():
            assert time.monotonic() < deadline, "the program has stopped making progress"
            time.sleep(0.05)


def same(what: str, got, expected) -> None:
    """Two records agree, entry for entry and bit for bit."""
    got, expected = list(got), list(expected)
    sizes = f"{len(got)} entries, {len(expected)} expected"
    for place, (one, other) in enumerate(zip(got, expected, strict=False)):
        try:
            np.testing.assert_equal(one, other)
        except AssertionError:
            raise AssertionError(f"{what} ({sizes}): number {place} is {one!r:.150}, not {other!r:.150}") from None
    assert len(got) == len(expected), f"{what}: {sizes}"


def run(main: Callable[[Trial], None], cpus: int = 3, cluster: type[Cluster] = Cluster) -> None:
    status, last_line = EXACT, "exact"
    try:
        main(Trial(Path(sys.argv[1]), "--control" in sys.argv, cpus, cluster))
    except Exception as error:
        traceback.print_exc()
        status = NOT_EXERCISED if isinstance(error, NotExercised) else WRONG
        last_line = " ".join(f"{type(error).__name__}: {error}".split())
    time.sleep(LAST_WARNINGS_S)
    print(last_line, flush=True)
    os._exit(status)  # The cluster ends with the namespace.
