"""What only shows with several nodes, or several drivers."""

import os
import socket

import numpy
import pytest

import upwell
from support import CLUSTER_NODES, CPUS, Counter, echo, here, on_node, run_script, until
from upwell import ObjectRef, get, put, remote
from upwell.exceptions import TaskUnschedulableError

where = remote(here)


def node_ids():
    return [node["NodeID"] for node in upwell.nodes() if node["Alive"]]


def test_nodes_and_their_resources_are_listed(on_cluster):
    assert len(set(node_ids())) == CLUSTER_NODES
    assert here() in node_ids()
    assert upwell.cluster_resources()["CPU"] == CLUSTER_NODES * CPUS // 2


def test_affinity_places_tasks_and_actors(on_cluster):
    for node in node_ids():
        assert get(where.options(**on_node(node)).remote()) == node
        actor = Counter.options(**on_node(node)).remote()
        assert get(actor.__ray_call__.remote(here)) == node


def test_affinity_for_a_missing_node_gives_way_only_if_soft(on_cluster):
    assert get(where.options(**on_node("7fffffff", soft=True)).remote()) in node_ids()
    with pytest.raises(TaskUnschedulableError):
        get(where.options(**on_node("7fffffff")).remote())


def test_spread_reaches_every_node(on_cluster):
    assert set(get(where.options(scheduling_strategy="SPREAD").remote_many(range(60)))) == set(node_ids())


def test_work_overflows_to_every_core(on_cluster, tmp_path):
    cores = CLUSTER_NODES * CPUS // 2

    @remote
    def meet(index):
        (tmp_path / str(index)).touch()
        return until(lambda: len(list(tmp_path.iterdir())) == cores)

    assert all(get(meet.remote_many(range(cores))))


def test_large_values_cross_between_nodes(on_cluster):
    add_one, ref = remote(lambda array: array + 1), put(numpy.zeros(1 << 20))
    for node in node_ids() * 2:
        ref = add_one.options(**on_node(node)).remote(ref)
    assert (get(ref) == 2 * CLUSTER_NODES).all()


def test_another_driver_reads_what_a_dead_one_submitted(on_cluster):
    source = """
        import os, upwell
        print(upwell.remote(lambda: "left behind").remote().hex(), flush=True)
        os._exit(0)
    """
    written = run_script(source, env=os.environ | {"UPWELL_ADDRESS": on_cluster.address}).stdout.strip()
    assert get(echo.remote(ObjectRef.from_hex(written))) == "left behind"


def test_a_detached_actor_outlives_its_driver_in_its_own_namespace(on_cluster):
    source = """
        import sys, upwell
        upwell.init(sys.argv[1], namespace="shared")

        @upwell.remote
        class Keeper:
            def secret(self):
                return 42

        Keeper.options(name="keeper", lifetime="detached").remote()
    """
    run_script(source, on_cluster.address)
    with pytest.raises(ValueError, match="keeper"):
        upwell.get_actor("keeper")
    keeper = upwell.get_actor("keeper", namespace="shared")
    assert get(keeper.secret.remote()) == 42
    upwell.kill(keeper)


def test_a_later_driver_sees_a_module_as_it_is_now(shared_cluster, tmp_path):
    source = """
        import sys, upwell, edited
        upwell.init(sys.argv[1])
        print(*set(upwell.get([upwell.remote(edited.version).remote() for _ in range(20)])))
    """
    for version in ("first", "the second"):
        (tmp_path / "edited.py").write_text(f"def version(): return {version!r}")
        assert run_script(source, shared_cluster.address, cwd=tmp_path).stdout == f"{version}\n"


def test_a_dead_address_is_a_clear_error(disconnected):
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        with pytest.raises(ConnectionError, match=r"127\.0\.0\.1"):
            upwell.init(f"127.0.0.1:{unused.getsockname()[1]}")
    assert not upwell.is_initialized()


def test_a_driver_that_waits_for_each_save_is_told_about_batches(on_cluster, stderr):
    def submit_and_look():
        for number in range(100):
            echo.remote(number)
        return "upwell.batch()" in stderr()

    until(submit_and_look)
