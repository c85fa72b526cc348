"""Work beside a backlog, and costs at many times the usual size."""

import contextlib
import random
import subprocess
import sys
import time
from collections.abc import Iterator

import numpy as np

import upwell
from benchmarks.envelope.probe import bystander
from benchmarks.envelope.rig import Machine, Rig, until
from benchmarks.envelope.rows import row
from upwell.util import placement_group, remove_placement_group
from upwell.util.scheduling_strategies import PlacementGroupSchedulingStrategy

NAP_S = 0.5
DRIVERS_WORK_S = 15


@upwell.remote
def square(x: int) -> int:
    return x * x


@upwell.remote
def nap(seconds: float) -> None:
    time.sleep(seconds)


@upwell.remote(num_cpus=0)
class Counter:
    count = 0

    def add(self, amount: int = 1) -> int:
        self.count += amount
        return self.count


def script(machine: Machine, source: str, *arguments: object) -> subprocess.Popen[bytes]:
    opening = f"import os, random, sys, time, upwell\nupwell.init({machine.address!r}, namespace='envelope')\n"
    command = [sys.executable, "-u", "-c", opening + source, *arguments]
    return machine.spawn(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


SWEEP = f"""
nap = upwell.remote(lambda seconds: time.sleep(seconds))
with upwell.batch():
    refs = [nap.remote(random.uniform(0.8, 1.2) * {NAP_S}) for _ in range(int(sys.argv[1]))]
upwell.wait(refs, num_returns=50)
print(), sys.stdin.read()
"""


@contextlib.contextmanager
def backlog(rig: Rig, count: int) -> Iterator[None]:
    """Another program's, from another machine."""
    sweep = script(rig.start(rig.machines(4))[1], SWEEP, count)
    sweep.stdout.readline()
    yield
    sweep.kill()


@contextlib.contextmanager
def within(rig: Rig, name: str, seconds: float) -> Iterator[None]:
    with rig.timed(name):
        yield
    rig.target(name, rig.figures[name], at_most=seconds)


@row(10_000)
def second_program(rig: Rig, count: int) -> None:
    """Another program has queued so many tasks of half a second. How soon is each kind of work served?"""
    with backlog(rig, count):
        cores = len(rig.living[0].cores)
        with within(rig, "task_s", 2):
            assert upwell.get(square.remote(3)) == 9
        with within(rig, "whole_node_task_s", 2):
            assert upwell.get(square.options(num_cpus=cores).remote(3)) == 9
        with within(rig, "actor_s", 2):
            assert upwell.get(Counter.options(num_cpus=min(2, cores)).remote().add.remote()) == 1
        with rig.timed("whole_cluster_group_s"):
            assert placement_group([{"CPU": cores}] * len(rig.living)).wait(100)


@row(10_000)
def shares(rig: Rig, count: int) -> None:
    """Beside the same backlog, what part of the cores does a program get for 800 tasks of a tenth of a second?"""
    with backlog(rig, count):
        naps = [random.uniform(0.08, 0.12) for _ in range(800)]
        with rig.timed("took_s"):
            with upwell.batch():
                refs = [nap.remote(seconds) for seconds in naps]
            upwell.get(refs)
        share = sum(naps) / rig.figures["took_s"] / upwell.cluster_resources()["CPU"]
        rig.target("share", share, at_least=0.4, at_most=0.6)


@row(1_000_000)
def queued_death(rig: Rig, count: int) -> None:
    """So many tasks are queued while every core is taken, and then the node that has them dies."""
    machines = rig.start(rig.machines(4))
    sleepers = [nap.remote(10**4) for _ in range(int(upwell.cluster_resources()["CPU"]))]
    until(lambda: not upwell.available_resources().get("CPU"), 30)
    refs = []
    with rig.timed("submit_s"):
        for first in range(0, count, 10_000):
            with upwell.batch():
                refs += [square.remote(x) for x in range(first, min(count, first + 10_000))]
    with bystander(rig, worst_s=1), rig.timed("drain_s"):
        machines[0].kill()
        for sleeper in sleepers:
            upwell.cancel(sleeper, force=True)
        assert upwell.get(refs) == [x * x for x in range(count)]


@row(10_000)
def groups(rig: Rig, count: int) -> None:
    """So many placement groups of three bundles live at once, with a task in each."""
    rig.start(rig.machines(4))
    cpus = upwell.cluster_resources()["CPU"]
    with rig.timed("reserve_s"):
        made = [placement_group([{"CPU": 0.0004}] * 3, strategy="SPREAD") for _ in range(count)]
        upwell.get([group.ready() for group in made])
    with rig.timed("tasks_s"):
        places = [PlacementGroupSchedulingStrategy(group, x % 3) for x, group in enumerate(made)]
        refs = [square.options(num_cpus=0.0004, scheduling_strategy=place).remote(x) for x, place in enumerate(places)]
        assert upwell.get(refs) == [x * x for x in range(count)]
    with rig.timed("1000_other_tasks_s"):
        assert all(upwell.get(square.options(num_cpus=0.5).remote(x)) == x * x for x in range(1000))
    with rig.timed("remove_s"):
        for group in made:
            remove_placement_group(group)
        until(lambda: upwell.available_resources().get("CPU") == cpus, 60)
    rig.figures["ms_per_group"] = round(
        sum(map(rig.figures.get, ["reserve_s", "tasks_s", "remove_s"])) * 1000 / count, 1
    )


DRIVER = f"""
double, shared = upwell.remote(lambda x: (2 * x, os.getpid())), upwell.get_actor("shared")
print(), sys.stdin.read()
end, pids = time.time() + {DRIVERS_WORK_S}, []
while time.time() < end:
    (got, pid), _ = upwell.get([double.remote(len(pids)), shared.add.remote()])
    assert got == 2 * len(pids)
    pids.append(pid)
print(len(pids), len(set(pids)))
"""


@row(200)
def drivers(rig: Rig, count: int) -> None:
    """So many are connected at once. Each runs one task after another, and calls an actor that they share."""
    machines = rig.start(rig.machines(4))
    shared = Counter.options(name="shared").remote()
    with rig.timed("connect_s"):
        scripts = [script(machine, DRIVER) for machine in (machines * count)[:count]]
        assert all(each.stdout.readline() for each in scripts)
    for each in scripts:
        each.stdin.close()
    tasks, workers = np.array([each.stdout.readline().split() for each in scripts], int).T
    assert upwell.get(shared.add.remote(0)) == tasks.sum()
    rig.figures.update(tasks_per_s=round(tasks.sum() / DRIVERS_WORK_S), fewest_tasks=int(tasks.min()))
    rig.target("tasks_per_worker", tasks.sum() / workers.sum(), at_least=20)
