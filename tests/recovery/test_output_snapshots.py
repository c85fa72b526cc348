"""Jobs whose threads race, which come back from the output snapshots that went with their outputs."""

import asyncio
import os
import random
import re
import signal
import threading
import time
from pathlib import Path

import numpy as np
import pytest

import upwell
from support import Counter, crash, here, kill_process_of, on_node, unreplayable, until
from upwell import get, remote
from upwell._worker.checkpoint.image.output_snapshots import THREAD_NAME
from upwell.exceptions import RayError

REPLIES = 40


@remote(num_cpus=0)
class Ledger:
    entries = ()

    def enter(self, entry):
        time.sleep(0.03)
        self.entries += (entry,)
        return len(self.entries)

    def read(self):
        return self.entries


@remote(num_cpus=0, max_restarts=-1, max_task_retries=-1)
class Racer:
    def __init__(self, ledger):
        self.ledger, self.answers, self.races = ledger, {}, 0
        for _ in range(2):
            threading.Thread(target=self.race, daemon=True).start()

    def race(self):
        while not time.sleep(0.001):
            self.races += 1

    async def call(self, number):
        ref = self.ledger.enter.remote(entry := (number, unreplayable(), id(object()), self.races))
        self.answers[number] = await (ref if number % 2 else asyncio.to_thread(get, ref)), entry
        return self.answers[number]

    async def read(self):
        return self.answers


def race_amid(kill, racer, ledger):
    """Returns how many kills there were. What was shown must be what both actors have, once each."""
    shown, kills = [], 0
    while len(shown) < REPLIES:
        refs = [racer.call.remote(len(shown) + it) for it in range(4)]
        for most_s in (0.1, 0.5, 1.5):
            if len(upwell.wait(refs, num_returns=4, timeout=random.uniform(0, most_s))[0]) < 4:
                kills += kill(len(shown))
        shown += get(refs)
    assert get(racer.read.remote()) == dict(enumerate(shown))
    assert get(ledger.read.remote()) == tuple(entry for _, entry in sorted(shown))
    return kills


def test_nothing_that_was_shown_is_lost_or_repeated_when_workers_are_killed_at_random(on_cluster):
    racer = Racer.remote(ledger := Ledger.remote())
    assert race_amid(lambda _: upwell.kill(racer, no_restart=False) or 1, racer, ledger) >= 5


def test_nor_when_nodes_are(own_cluster):
    def kill_node(replies):
        if not (due and replies >= due[0]):
            return 0
        del due[0]
        if (node := get(racer.__ray_call__.remote(here))) == home:
            return 0
        extra.append(racer.__ray_call__.remote(lambda _: unreplayable()))
        time.sleep(random.uniform(0, 0.02))
        os.kill(own_cluster.node(node)["pid"], signal.SIGKILL)
        return 1

    own_cluster.up(5, 1)
    upwell.init(own_cluster.address)
    home, due, extra = here(), [4, 20], []
    racer = Racer.options(**on_node(own_cluster.other_node()["id"], soft=True)).remote(ledger := Ledger.remote())
    assert race_amid(kill_node, racer, ledger) >= 1
    assert all(isinstance(it, bytes) for it in get(extra))


def test_threaded_calls_that_no_replay_could_repeat_are_not_run_again(on_cluster, tmp_path):
    @remote(max_concurrency=2)
    class Pair:
        def __init__(self):
            self.barrier, self.seen = threading.Barrier(2), []

        def meet(self):
            self.barrier.wait()
            self.seen.append(token := unreplayable())
            return token

        def read(self):
            return self.seen

    pair = Pair.remote()
    shown = get([pair.meet.remote(), pair.meet.remote()])
    for _ in range(2):
        kill_process_of(pair, tmp_path)
        assert sorted(get(pair.read.remote())) == sorted(shown)


def test_a_call_that_was_doomed_before_an_output_snapshot_fails_alone(on_cluster):
    @remote(max_concurrency=2, max_task_retries=1)
    class Doomed:
        def __init__(self):
            self.has_begun, self.count = threading.Event(), 0

        def doom(self):
            self.has_begun.set()
            time.sleep(0.5)
            crash()

        def add(self):
            self.has_begun.wait(5)
            self.count += 1
            return self.count

    actor = Doomed.remote()
    doomed, first = actor.doom.remote(), actor.add.remote()
    assert get(first) == 1
    with pytest.raises(RayError):
        get(doomed)
    assert get(actor.add.remote()) == 2


def test_lines_that_were_in_a_buffer_at_an_output_snapshot_are_written_once(on_cluster, tmp_path):
    @remote(max_concurrency=4, max_restarts=-1, max_task_retries=-1)
    class Scribe:
        def __init__(self):
            self.lock, self.log = threading.Lock(), (tmp_path / "log").open("a")

        def note(self, number):
            time.sleep(random.random() / 20)
            with self.lock:
                print(number, file=self.log, flush=number % 3 == 0)

    scribe = Scribe.remote()
    for first in range(0, 40, 4):
        refs = [scribe.note.remote(first + it) for it in range(4)]
        upwell.wait(refs)
        upwell.kill(scribe, no_restart=False)
        get(refs)
    get(scribe.__ray_call__.remote(lambda it: it.log.close()))
    assert sorted(map(int, (tmp_path / "log").read_text().split())) == [*range(40)]


def test_only_an_actor_that_needs_them_takes_output_snapshots(on_cluster):
    def takes_output_snapshots(actor):
        pid = get(actor.__ray_call__.remote(lambda _: os.getpid()))
        return THREAD_NAME in {it.read_text().strip() for it in Path(f"/proc/{pid}/task").glob("*/comm")}

    plain, racer = Counter.remote(), Racer.remote(Ledger.remote())
    get([plain.add.remote(), racer.call.remote(0)])
    until(lambda: takes_output_snapshots(racer))
    assert not takes_output_snapshots(plain)


def test_a_program_that_runs_ahead_has_them_too(own_cluster, tmp_path):
    own_cluster.up(3, 1)
    upwell.init(own_cluster.address, run_ahead=True)
    racer = Racer.remote(ledger := Ledger.remote())
    assert race_amid(lambda _: upwell.kill(racer, no_restart=False) or 1, racer, ledger) >= 1


@remote(num_cpus=0)
class Sparse:
    def __init__(self):
        self.array = np.ones(1 << 22)
        self.first_huge_kb = int(re.search(r"AnonHugePages: +(\d+)", Path("/proc/self/smaps_rollup").read_text())[1])

    def add(self, place):
        self.array[place * 70_001 % len(self.array)] += id(object()) % 997 + 1
        return self.array.sum()

    def huge_kb(self):
        """Output snapshots split them."""
        return self.first_huge_kb


def may_have_huge_pages():
    is_allowed = "THP_enabled:\t1" in Path("/proc/self/status").read_text()
    return is_allowed and "[never]" not in Path("/sys/kernel/mm/transparent_hugepage/enabled").read_text()


def test_an_array_has_huge_pages_and_comes_back_whole(own_cluster):
    own_cluster.up(3, 1)
    upwell.init(own_cluster.address)
    actor = Sparse.options(max_concurrency=2).remote()
    for first in 0, 20, 40:
        total = [get(actor.add.remote(place)) for place in range(first, first + 20)][-1]
        if first == 0 and may_have_huge_pages():
            assert get(actor.huge_kb.remote()) > 0
        upwell.kill(actor, no_restart=False)
        assert get(actor.__ray_call__.remote(lambda self: self.array.sum())) == total
