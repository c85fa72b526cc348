"""Work gets its turn beside a backlog that never ends."""

import contextlib
import subprocess
import time

import pytest

import upwell
from support import PATIENCE_S, Counter, echo, here, on_node, once_exists, script, until
from upwell.cluster_utils import Cluster
from upwell.util import placement_group

FLOOD = """
    import json, random, select, sys, time
    import upwell

    upwell.init(sys.argv[1])
    nap = upwell.remote(lambda seconds: time.sleep(seconds)).options(**json.loads(sys.argv[2]))
    with upwell.batch():
        running = [nap.remote(random.uniform(0.05, 0.1)) for _ in range(300)]
    upwell.wait(running, num_returns=20)
    print(flush=True)
    while not select.select([sys.stdin], [], [], 0)[0]:
        running = [*upwell.wait(running)[1], nap.remote(random.uniform(0.05, 0.1))]
    for ref in running:
        upwell.cancel(ref)
"""

SWEEP = """
    import random, sys, threading, time
    import upwell

    @upwell.remote(num_cpus=1)
    class Trial:
        def run(self):
            time.sleep(random.uniform(0.3, 0.6))

    def run_trials():
        while not is_over.is_set():
            if sys.argv[2] == "actors":
                upwell.get(Trial.remote().run.remote())
            else:
                (group := upwell.util.placement_group([{"CPU": 1}])).wait(600)
                time.sleep(random.uniform(0.3, 0.6))
                upwell.util.remove_placement_group(group)
            has_run.set()

    upwell.init(sys.argv[1])
    has_run, is_over = threading.Event(), threading.Event()
    for _ in range(20):
        threading.Thread(target=run_trials).start()
    has_run.wait()
    print(flush=True)
    sys.stdin.read()
    is_over.set()
"""


@pytest.fixture(scope="module")
def cluster():
    """A head without CPUs, and two nodes with three each."""
    cluster = Cluster(initialize_head=True, head_node_args={"num_cpus": 0})
    cluster.add_node(wait=False, num_cpus=3)
    cluster.add_node(wait=False, num_cpus=3, num_gpus=2, resources={"licence": 3})
    cluster.wait_for_nodes()
    yield cluster
    cluster.shutdown()


@contextlib.contextmanager
def beside_a_flood(cluster, options="{}", source=FLOOD):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(script(source, cluster.address, options), **pipes) as flood, upwell.init(cluster.address):
        assert flood.stdout.readline()
        yield
        assert flood.poll() is None


def get(refs):
    return upwell.get(refs, timeout=PATIENCE_S)


def test_tasks_start_that_need_a_whole_node_or_one_certain_node(cluster):
    with beside_a_flood(cluster):
        assert get([echo.options(num_cpus=3).remote(1), echo.options(num_gpus=1).remote(2)]) == [1, 2]


def test_actors_start(cluster):
    with beside_a_flood(cluster):
        counters = [Counter.options(num_cpus=cpus).remote() for cpus in (2, 2, 1)]
        assert len(set(get([counter.__ray_call__.remote(here) for counter in counters]))) == 2


def test_a_group_gets_every_core(cluster):
    with beside_a_flood(cluster):
        assert placement_group([{"CPU": 3}] * 2).wait(PATIENCE_S)


def test_gpus_and_other_resources_are_saved_up_too(cluster):
    with beside_a_flood(cluster, '{"num_cpus": 0, "num_gpus": 0.5, "resources": {"licence": 1}}'):
        assert get([echo.options(num_gpus=2).remote(1), echo.options(resources={"licence": 3}).remote(2)]) == [1, 2]
        assert placement_group([{"GPU": 2, "licence": 2}]).wait(PATIENCE_S)


@pytest.mark.parametrize("kind", ["actors", "groups"])
def test_wide_work_starts_while_narrow_actors_or_groups_come_and_go(cluster, kind):
    with beside_a_flood(cluster, kind, SWEEP):
        assert get(echo.options(num_cpus=3).remote(1)) == 1
        assert get(Counter.options(num_cpus=3).remote().__ray_call__.remote(here))
        assert placement_group([{"CPU": 3}] * 2).wait(PATIENCE_S)


def test_a_short_backlog_is_spread_beside_a_long_one(cluster):
    with beside_a_flood(cluster):
        nap = upwell.remote(lambda: here(time.sleep(0.1)))
        assert len(set(get([nap.remote() for _ in range(30)]))) == 2


@pytest.mark.alone
def test_a_group_that_one_node_is_saving_up_for_takes_room_that_comes_free_on_another(cluster, tmp_path):
    with upwell.init(cluster.address):
        nodes = [node["NodeID"] for node in upwell.nodes() if node["Resources"].get("CPU")]

        @upwell.remote(num_cpus=3)
        def holder(name):
            (tmp_path / f"{name} runs").touch()
            until((tmp_path / name).exists)

        def hold(index, name):
            return holder.options(**on_node(nodes[index])).remote(name)

        until(lambda: upwell.available_resources().get("CPU") == 6)
        holders = [hold(0, "first"), hold(1, "other")]
        # Before then a task lends out its cores, while its worker fetches its modules.
        until(lambda: (tmp_path / "first runs").exists() and (tmp_path / "other runs").exists())
        until(lambda: not upwell.available_resources().get("CPU"))
        holders.append(hold(0, "successor"))
        group = placement_group([{"CPU": 3}])
        assert not group.wait(5)
        (tmp_path / "first").touch()
        group.wait(1)  # The first node's room has changed hands, so it begins to save up, for 20 s.
        (tmp_path / "other").touch()
        assert group.wait(15)
        (tmp_path / "successor").touch()
        get(holders)


def test_wide_work_that_waits_for_a_long_task_holds_nobody_up(tmp_path):
    with upwell.init(num_cpus=2):
        long = once_exists.options(num_cpus=1).remote(tmp_path / "go")
        until(lambda: upwell.available_resources().get("CPU") == 1)
        wide, group = echo.options(num_cpus=2).remote("wide"), placement_group([{"CPU": 2}])
        nap = upwell.remote(lambda: time.sleep(0.02))
        for _ in range(50):
            get(nap.remote())
        upwell.util.remove_placement_group(group)
        (tmp_path / "go").touch()
        assert get([long, wide]) == [None, "wide"]
