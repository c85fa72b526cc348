"""Each of six machines runs a program that uses only its own node, and one of them falls sick.

The *neighbours* are the machines that keep a copy on it. Their rate is given against that of the rest at the same time,
which takes out the noise of a busy host. SICK_MACHINE=1 in the environment strikes the leader, where a row can.
"""

import contextlib
import os
import signal
import time
from collections.abc import Iterator

import numpy as np

from benchmarks.envelope.probe import Load, Probe
from benchmarks.envelope.rig import GB, Machine, Rig, milliseconds
from benchmarks.envelope.rows import row
from chaos.testbed.disk import Disk

BEFORE_S, DURING_S, AFTER_S = 6, 20, 4
# The neighbours must have this share of their rate from so long after the fault.
RATE_KEPT, RELIEF_S = 0.9, 5
WORST_WAIT_S = 0.25


def _machines(rig: Rig) -> tuple[list[Machine], Machine]:
    machines = rig.machines(6)
    return machines, machines[int(os.environ.get("SICK_MACHINE", 3)) - 1]


def _measure(
    rig: Rig, machines: list[Machine], sick: Machine, fault: contextlib.AbstractContextManager, load: Load = "steady"
) -> None:
    rig.start(machines, GB)
    probes = {machine.id: Probe(machine, load) for machine in machines}
    time.sleep(2)
    neighbours = _neighbours(rig.status(), sick)
    time.sleep(BEFORE_S)
    struck = time.monotonic()
    with fault:
        time.sleep(max(0, struck + DURING_S - time.monotonic()))
        status = rig.status()
    time.sleep(AFTER_S)
    own = probes.pop(sick.id)
    own.end() if sick in rig.living else own.process.kill()
    rounds = {node: probe.end() - [struck, 0] for node, probe in probes.items()}
    near, far = (np.concatenate([rounds[node] for node in group]) for group in (neighbours, set(rounds) - neighbours))

    def took(group: np.ndarray, since: float, till: float) -> np.ndarray:
        return group[(since <= group[:, 0]) & (group[:, 0] < till), 1]

    def kept(since: float, till: float) -> float:
        now, before = (
            len(took(near, *span)) / max(1, len(took(far, *span))) for span in ((since, till), (-BEFORE_S, 0))
        )
        return now / before

    rig.target("rate_kept", kept(RELIEF_S, DURING_S), at_least=RATE_KEPT)
    rig.figures["by_second"] = " ".join(f"{kept(second, second + 1):.2f}" for second in range(DURING_S))
    if load == "full":
        rig.target("worst_wait_s", took(np.concatenate([near, far]), 0, DURING_S).max(), at_most=WORST_WAIT_S)
        rig.figures["worst_in_first_2_s"] = round(took(np.concatenate([near, far]), 0, 2).max(), 3)
    for name, group in ("neighbours", near), ("rest", far):
        rig.figures[f"{name}_ms"] = [milliseconds(took(group, *span)) for span in ((-BEFORE_S, 0), (0, DURING_S))]
    rig.figures["called_slow"] = {node["machine"]: node["slow"] for node in status["nodes"] if node["slow"]}
    rig.figures["copies_on_it"] = [len(neighbours), len(_neighbours(status, sick))]


def _neighbours(status: dict, sick: Machine) -> set[str]:
    return {shard["home"] for shard in status["shards"] if sick.id in shard["backups"]} - {sick.id}


@row(0)
def calm(rig: Rig, _: int) -> None:
    """The control: nothing happens to the machine."""
    _measure(rig, *_machines(rig), contextlib.nullcontext())


@row(100)
def slow_disk(rig: Rig, writes_a_second: int) -> None:
    """Its disk does so many writes a second, like a cloud's that has used up its credit."""
    machines, sick = _machines(rig)
    disk = Disk(rig.folder / "disk")
    sick.folder = disk.folder
    _measure(rig, machines, sick, disk.throttled(sick.own_cgroup("blkio"), writes_a_second))


@row(40)
def slow_link(rig: Rig, round_trip_ms: int) -> None:
    """Its round trips take so many ms."""
    machines, sick = _machines(rig)
    set_delay = rig.cleanup.enter_context(rig.network.delay_line(sick.host))

    @contextlib.contextmanager
    def delayed() -> Iterator[None]:
        set_delay(round_trip_ms)
        yield
        set_delay(0)

    _measure(rig, machines, sick, delayed())


@row(2)
def lossy_link(rig: Rig, percent: int) -> None:
    """It loses so many of a hundred packets, each way."""
    machines, sick = _machines(rig)
    _measure(rig, machines, sick, rig.network.lossy(sick.host, percent))


@contextlib.contextmanager
def _frozen(machine: Machine) -> Iterator[None]:
    machine.signal(signal.SIGSTOP)
    yield
    machine.signal(signal.SIGCONT)


@row(300)
def stutter(rig: Rig, pause_ms: int) -> None:
    """It is paused for so many ms of every second."""
    machines, sick = _machines(rig)

    @contextlib.contextmanager
    def stuttering() -> Iterator[None]:
        for _ in range(DURING_S):
            with _frozen(sick):
                time.sleep(pause_ms / 1000)
            time.sleep(1 - pause_ms / 1000)
        yield

    _measure(rig, machines, sick, stuttering())


@row(1)
def freeze(rig: Rig, freezes: int) -> None:
    """It freezes while a simulator steps on every core, and each program keeps 300 MB. Size 0 is the control."""
    machines, sick = _machines(rig)
    _measure(rig, machines, sick, _frozen(sick) if freezes else contextlib.nullcontext(), "full")


@row(1)
def death(rig: Rig, _: int) -> None:
    """It dies under the same load."""
    machines, sick = _machines(rig)

    @contextlib.contextmanager
    def dead() -> Iterator[None]:
        sick.kill()
        yield

    _measure(rig, machines, sick, dead(), "full")
