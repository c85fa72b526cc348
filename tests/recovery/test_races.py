"""Jobs whose outputs show an order of threads or coroutines that no record has."""

import _thread
import asyncio
import contextlib
import inspect
import queue
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from importlib.util import find_spec

import numpy as np
import pytest

import upwell
from recovery.pauses import kill_paused, pause_once
from support import here, kill_process_of, on_node, unreplayable, until
from upwell import get, remote
from upwell._core.recording import _Unrecorded
from upwell.exceptions import NondeterminismError

PARTS = 6


def work(order, part):
    """Takes a time that differs in each run, and that the engine is not shown."""
    with _Unrecorded():
        time.sleep(time.perf_counter_ns() % 997 / 50_000)
    order.append(part)


def by_threads(order, daemon=False):
    threads = [threading.Thread(target=work, args=(order, it), daemon=daemon) for it in range(PARTS)]
    for act in threading.Thread.start, threading.Thread.join:
        for thread in threads:
            act(thread)


def by_daemons(order):
    by_threads(order, daemon=True)


def by_bare_threads(order):
    ended = threading.Semaphore(0)
    for part in range(PARTS):
        _thread.start_new_thread(lambda it: (work(order, it), ended.release()), (part,))
    for _ in range(PARTS):
        ended.acquire()


def by_an_executor(order):
    with ThreadPoolExecutor(PARTS) as pool:
        list(pool.map(work, [order] * PARTS, range(PARTS)))


def by_a_lasting_pool(order):
    pool = vars(sys).setdefault("lasting_pool", ThreadPoolExecutor(2))
    list(pool.map(work, [order] * PARTS, range(PARTS)))


def by_dask(order):
    import dask

    dask.compute(*map(dask.delayed(lambda it: work(order, it)), range(PARTS)), scheduler="threads", num_workers=PARTS)


def by_trio(order):
    import trio

    async def main():
        async with trio.open_nursery() as nursery:
            for part in range(PARTS):
                nursery.start_soon(trio.to_thread.run_sync, work, order, part)

    trio.run(main)


def by_a_foreign_loop_and_a_ref(order):
    class Loop(asyncio.SelectorEventLoop):
        """It runs its rounds unseen, as uvloop does."""

        run_forever = inspect.unwrap(asyncio.BaseEventLoop.run_forever)

    async def main():
        waiting = asyncio.ensure_future(remote(num_cpus=0)(lambda: time.sleep(0.2)).remote())
        while not waiting.done():
            order.append(await asyncio.sleep(0.01))

    with contextlib.closing(Loop()) as loop:
        loop.run_until_complete(main())


def by_library(race, name):
    return pytest.param(race, marks=pytest.mark.skipif(not find_spec(name), reason=f"It needs {name}"))


STANDARD_WAYS = by_threads, by_daemons, by_bare_threads, by_an_executor, by_a_foreign_loop_and_a_ref
each_way = pytest.mark.parametrize("race", [*STANDARD_WAYS, by_library(by_dask, "dask"), by_library(by_trio, "trio")])


@remote
class Racer:
    def __init__(self, race=len):
        self.order = []
        race(self.order)

    def race(self, race=len):
        race(self.order)
        return self.order


@each_way
def test_an_actor_keeps_the_order_that_it_has_shown(on_cluster, tmp_path, race):
    shown = get((racer := Racer.remote()).race.remote(race))
    kill_process_of(racer, tmp_path)
    assert get(racer.race.remote()) == shown


def test_even_if_that_was_its_constructors(on_cluster, tmp_path):
    shown = get((racer := Racer.remote(by_bare_threads)).race.remote())
    kill_process_of(racer, tmp_path)
    assert get(racer.race.remote()) == shown


@each_way
def test_so_does_a_task(on_cluster, tmp_path, race):
    @remote
    def show_twice():
        race(order := [])
        yield order
        pause_once(tmp_path)
        yield order

    items = show_twice.remote()
    shown = get(next(items))
    kill_paused(tmp_path)
    assert get(next(items)) == shown


def test_so_does_one_whose_output_snapshots_begin_at_the_base_of_an_earlier_task(own_cluster, tmp_path):
    @remote
    def show_twice(arrays, pauses):
        by_threads(order := [])
        yield order, int(arrays.sum())
        pause_once(tmp_path) if pauses else None
        yield order, int(arrays.sum())

    own_cluster.up(3, 1)
    upwell.init(own_cluster.address)
    show = show_twice.options(**on_node(here())).remote
    get(list(show(np.zeros(1), False)))
    get(list(show(ones := upwell.put(np.ones(1 << 17)), False)))
    shown = get(next(items := show(ones, True)))
    kill_paused(tmp_path)
    assert get(next(items)) == shown


def test_so_does_one_whose_output_snapshots_go_on_from_the_deltas_of_earlier_tasks(own_cluster, tmp_path):
    @remote
    def show_twice(pauses):
        by_threads(orders := vars(sys).setdefault("orders", []))
        yield orders
        pause_once(tmp_path) if pauses else None
        yield orders

    own_cluster.up(3, 1)
    upwell.init(own_cluster.address)
    show = show_twice.options(**on_node(here())).remote
    for _ in range(5):
        get(list(show(False)))
    shown = get(next(items := show(True)))
    kill_paused(tmp_path)
    assert get(next(items)) == shown


def test_a_task_whose_threads_only_wait_for_refs_has_no_output_snapshots_and_fails_if_it_differs(own_cluster, tmp_path):
    @remote
    def show_twice():
        never = remote(num_cpus=0)(lambda: time.sleep(600)).remote()
        work, pending = queue.SimpleQueue(), threading.Lock()
        pending.acquire()
        work.put(never)
        threading.Thread(target=lambda: (get(work.get()), pending.release()), daemon=True).start()
        yield unreplayable()
        pause_once(tmp_path)
        yield None

    own_cluster.up(1, 1)
    upwell.init(own_cluster.address)
    get(next(items := show_twice.remote()))
    kill_paused(tmp_path)
    with pytest.raises(NondeterminismError):
        get(next(items))


def test_a_pool_that_an_earlier_task_has_left_counts_only_if_it_is_used(own_cluster):
    @remote
    def count_output_snapshots(race):
        before = upwell._core.process.process.output_snapshots_tried
        race([])
        get(remote(num_cpus=0)(lambda: None).remote())
        return hasattr(sys, "lasting_pool"), upwell._core.process.process.output_snapshots_tried > before

    own_cluster.up(3, 1)
    upwell.init(own_cluster.address)
    count = count_output_snapshots.options(**on_node(here())).remote
    assert get(count(by_a_lasting_pool)) == (True, True)
    until(lambda: get(count(len)) == (True, False))
    assert [get(count(by_a_lasting_pool)) for _ in range(3)] == [(True, True)] * 3
