"""What is recomputed when a node dies with the only bytes of large deterministic results."""

import os
import signal
import subprocess
import time
from collections import Counter

import pytest

import upwell
from support import on_node, until
from upwell import get, remote

LARGE_BYTES = 40_000


@remote(deterministic=True)
def link(runs, number, previous=b""):
    with open(runs, "a") as file:
        print(number, file=file)
    return (previous[:1] + number.to_bytes(4, "big")).ljust(LARGE_BYTES)


@remote(deterministic=True, num_returns=3)
def triplets(runs):
    with open(runs, "a") as file:
        print(0, file=file)
    return tuple(bytes([byte]) * LARGE_BYTES for byte in range(3))


@pytest.fixture
def victim(own_cluster):
    own_cluster.up(4, 2)
    upwell.init(own_cluster.address)
    return own_cluster.other_node()


def lose(victim, refs, runs):
    """Kills the node once it has made the values, and forgets that they were ever computed."""
    upwell.wait(refs, num_returns=len(refs), fetch_local=False)
    os.kill(victim["pid"], signal.SIGKILL)
    runs.write_text("")


def times_run(runs):
    return Counter(map(int, runs.read_text().split()))


def test_only_the_end_of_a_deep_chain_is_recomputed_and_each_link_once(victim, tmp_path):
    runs, there = tmp_path / "runs", link.options(**on_node(victim["id"], soft=True))
    with upwell.batch():
        tip = there.remote(runs, 0)
        for number in range(1, 500):
            tip = there.remote(runs, number, tip)
    lose(victim, [tip], runs)
    assert get(tip) == (b"\0" + (499).to_bytes(4, "big")).ljust(LARGE_BYTES)
    assert len(times_run(runs)) <= 63
    assert set(times_run(runs).values()) <= {1}


def test_values_that_nobody_reads_are_not_recomputed(victim, tmp_path):
    runs, there = tmp_path / "runs", link.options(**on_node(victim["id"], soft=True))
    with upwell.batch():
        refs = [there.remote(runs, number) for number in range(200)]
    lose(victim, refs, runs)
    assert [int.from_bytes(value[:4], "big") for value in get(refs[::2])] == list(range(0, 200, 2))
    assert times_run(runs)
    assert times_run(runs) <= Counter(range(0, 200, 2))


def test_the_lost_results_of_one_task_share_a_rerun(victim, tmp_path):
    runs = tmp_path / "runs"
    refs = triplets.options(**on_node(victim["id"], soft=True)).remote(runs)
    lose(victim, refs, runs)
    assert [value[0] for value in get(refs)] == [0, 1, 2]
    assert times_run(runs) <= Counter([0])


def test_a_wait_for_a_core_is_no_reason_to_copy_a_result(victim, tmp_path):
    runs, core = tmp_path / "runs", max(os.sched_getaffinity(0))

    @remote(deterministic=True, **on_node(victim["id"], soft=True))
    def give_way(number):
        cores, end = os.sched_getaffinity(0), time.monotonic() + 0.3
        os.sched_setaffinity(0, {core})
        while time.monotonic() < end:
            os.sched_yield()
        os.sched_setaffinity(0, cores)
        with open(runs, "a") as file:
            print(number, file=file)
        return bytes(LARGE_BYTES)

    with subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]) as rival:
        try:
            # A run may be slow for another reason, so there are several.
            lose(victim, refs := [give_way.remote(number) for number in range(6)], runs)
        finally:
            rival.kill()
    assert get(refs) == [bytes(LARGE_BYTES)] * 6
    assert times_run(runs)


def test_a_lost_result_is_recomputed_even_if_its_class_was_defined_in_the_task(own_cluster):
    @remote(deterministic=True)
    def make():
        class Batch:
            def __init__(self):
                self.rows = bytes(1 << 17)

        return Batch()

    own_cluster.up(4, 1)
    upwell.init(own_cluster.address)
    victim = own_cluster.other_node()
    ref = make.options(**on_node(victim["id"], soft=True)).remote()
    upwell.wait([ref], fetch_local=False)
    os.kill(victim["pid"], signal.SIGKILL)
    assert get(ref).rows == bytes(1 << 17)


@remote
def meet(folder, count):
    """Returns once `count` of these are running at the same time."""
    (folder / upwell.get_runtime_context().get_task_id()).touch()
    until(lambda: len(list(folder.iterdir())) >= count)


def test_tasks_that_wished_for_a_dead_node_spread_over_the_others(victim, tmp_path):
    os.kill(victim["pid"], signal.SIGKILL)
    until(lambda: sum(node["Alive"] for node in upwell.nodes()) == 3)
    (folder := tmp_path / "met").mkdir()
    get([meet.options(**on_node(victim["id"], soft=True)).remote(folder, 6) for _ in range(6)])
