"""Placement groups, and the nodes that come and go beneath them."""

import os

import pytest

import upwell
from support import Counter, echo, here, once_exists, run_script, until
from upwell.cluster_utils import Cluster
from upwell.exceptions import (
    ActorPlacementGroupRemoved,
    ActorUnschedulableError,
    RayActorError,
    RaySystemError,
    TaskPlacementGroupRemoved,
)
from upwell.util import (
    get_current_placement_group,
    get_placement_group,
    placement_group,
    placement_group_table,
    remove_placement_group,
)
from upwell.util.scheduling_strategies import (
    DoesNotExist,
    In,
    NodeAffinitySchedulingStrategy,
    NodeLabelSchedulingStrategy,
    PlacementGroupSchedulingStrategy,
)

ONE, TWO = {"CPU": 1}, {"CPU": 2}


@pytest.fixture(scope="module")
def cluster():
    """A head without CPUs, and three nodes with two each."""
    cluster = Cluster(initialize_head=True, head_node_args={"num_cpus": 0})
    for zone, gpus in ("a", 2), ("b", 0), ("b", 0):
        cluster.add_node(wait=False, num_cpus=2, num_gpus=gpus, labels={"zone": zone})
    cluster.wait_for_nodes()
    yield cluster
    cluster.shutdown()


@pytest.fixture(autouse=True)
def _connected(cluster):
    with upwell.init(cluster.address):
        until(lambda: free_cpus() == 6)
        yield


def free_cpus():
    return upwell.available_resources().get("CPU", 0)


def within(group, index=-1, captures=None):
    return {"scheduling_strategy": PlacementGroupSchedulingStrategy(group, index, captures)}


def layout(group):
    assert group.wait()
    return list(placement_group_table(group)["bundles_to_node_id"].values())


where = upwell.remote(here)


def zone(**options):
    labels = {node["NodeID"]: node["Labels"] for node in upwell.nodes()}
    return labels[upwell.get(where.options(**options).remote())].get("zone")


@pytest.mark.parametrize(
    ("strategy", "bundles", "nodes"),
    [("PACK", 2, 1), ("PACK", 4, 2), ("STRICT_PACK", 2, 1), ("SPREAD", 4, 3), ("STRICT_SPREAD", 3, 3)],
)
def test_bundles_lie_as_the_strategy_says_and_tasks_run_in_theirs(strategy, bundles, nodes):
    group = placement_group([ONE] * bundles, strategy)
    assert upwell.get(group.ready()) == group
    assert len(set(layout(group))) == nodes
    assert upwell.get([where.options(**within(group, index)).remote() for index in range(bundles)]) == layout(group)
    until(lambda: free_cpus() == 6 - bundles)


def test_a_group_that_does_not_fit_holds_nothing_and_gets_room_when_another_is_removed():
    first = placement_group([TWO, TWO])
    assert first.wait()
    second = placement_group([TWO, TWO])
    assert not second.wait(0.2)
    assert placement_group_table(second)["state"] == "PENDING"
    assert placement_group_table(second)["stats"]["scheduling_state"] == "NO_RESOURCES"
    assert upwell.get(echo.options(num_cpus=2).remote(1)) == 1
    remove_placement_group(first)
    assert second.wait()
    assert sorted(row["state"] for row in placement_group_table().values()) == ["CREATED", "REMOVED"]


@pytest.mark.parametrize(
    ("bundles", "options"),
    [
        ([ONE, {"CPU": 3}], {}),
        ([TWO, ONE], {"strategy": "STRICT_PACK"}),
        ([ONE] * 4, {"strategy": "STRICT_SPREAD"}),
        ([{"GPU": 1}], {"bundle_label_selector": [{"zone": "b"}]}),
    ],
)
def test_a_group_that_no_free_cluster_could_hold_is_infeasible(bundles, options):
    assert placement_group_table(placement_group(bundles, **options))["stats"]["scheduling_state"] == "INFEASIBLE"


def test_a_bundle_index_alone_means_the_group_that_captures_the_caller():
    @upwell.remote(num_cpus=0)
    def visit_bundles():
        return upwell.get([upwell.remote(here).options(placement_group_bundle_index=i).remote() for i in (0, 1)])

    group = placement_group([ONE, ONE], "STRICT_SPREAD")
    nodes = upwell.get(visit_bundles.options(placement_group=group, placement_group_capture_child_tasks=True).remote())
    assert nodes == list(placement_group_table(group)["bundles_to_node_id"].values())
    with pytest.raises(ValueError, match="bundle index must be -1"):
        upwell.get(visit_bundles.options(placement_group=group).remote())


def test_groups_that_each_need_the_whole_cluster_take_turns():
    @upwell.remote(num_cpus=0)
    def take_turn():
        group = placement_group([TWO] * 3, "STRICT_SPREAD")
        upwell.get(group.ready())
        remove_placement_group(group)

    upwell.get([take_turn.options(scheduling_strategy="SPREAD").remote() for _ in range(12)])


def test_actors_that_name_no_bundle_fill_them_all():
    group = placement_group([TWO] * 3)
    actors = [Counter.options(num_cpus=1, **within(group)).remote() for _ in range(6)]
    assert sorted(upwell.get([actor.__ray_call__.remote(here) for actor in actors])) == sorted(layout(group) * 2)


def test_removal_ends_all_that_is_in_the_group(tmp_path):
    group = placement_group([TWO])
    living = Counter.options(num_cpus=1, **within(group)).remote()
    upwell.get(living.add.remote())
    tasks = [once_exists.options(num_cpus=1, **within(group)).remote(tmp_path / "never") for _ in range(2)]
    unborn = Counter.options(num_cpus=2, **within(group)).remote()
    remove_placement_group(group)
    for ref in [*tasks, group.ready()]:
        with pytest.raises(TaskPlacementGroupRemoved):
            upwell.get(ref)
    with pytest.raises(RayActorError):
        upwell.get(living.add.remote())
    with pytest.raises(ActorPlacementGroupRemoved):
        upwell.get(unborn.add.remote())
    until(lambda: free_cpus() == 6)


@pytest.mark.parametrize("captures", [True, False])
def test_children_join_the_group_only_if_captured_and_borrow_a_blocked_parents_cpu(captures):
    @upwell.remote
    def lineage(depth):
        return [get_current_placement_group(), *(upwell.get(lineage.remote(depth - 1)) if depth else [])]

    group = placement_group([ONE])
    found = upwell.get(lineage.options(**within(group, captures=captures)).remote(2))
    assert found == [group, *[group if captures else None] * 2]
    assert found[0].bundle_specs == [ONE]


def test_each_bundle_keeps_its_own_gpu():
    group = placement_group([{"GPU": 1}] * 2)
    devices = upwell.remote(num_cpus=0, num_gpus=0.25)(lambda: os.environ["CUDA_VISIBLE_DEVICES"])
    assert upwell.get([devices.options(**within(group, index)).remote() for index in (1, 0, 1)]) == ["1", "0", "1"]


def test_only_a_detached_group_outlives_its_driver(cluster):
    source = """
        import sys, upwell
        upwell.init(sys.argv[1], namespace="team")
        for lifetime in "detached", None:
            upwell.util.placement_group([{"CPU": 1}], name=str(lifetime), lifetime=lifetime).wait()
    """
    run_script(source, cluster.address)
    with pytest.raises(ValueError):
        get_placement_group("detached")
    upwell.shutdown()
    upwell.init(cluster.address, namespace="team")
    until(lambda: [row["name"] for row in placement_group_table().values()] == ["detached"])
    with pytest.raises(RaySystemError):
        placement_group([ONE], name="detached")
    remove_placement_group(get_placement_group("detached"))


@pytest.mark.parametrize("ending", ["sys.exit()", "os._exit(0)"])
def test_a_script_that_ends_while_it_awaits_groups_leaves_none(cluster, ending):
    source = f"""
        import os, sys, upwell
        upwell.init(sys.argv[1])
        groups = [upwell.util.placement_group([{{"CPU": 2}}] * 3, name="whole")]
        groups[0].wait()
        groups += [upwell.util.placement_group([{{"CPU": cpus}}], name=str(cpus)) for cpus in (1, 100)]
        waits = [group.ready() for group in groups]
        {ending}
    """
    run_script(source, cluster.address)
    until(lambda: not any(row["name"] for row in placement_group_table().values()) and free_cpus() == 6)


def test_a_group_that_a_task_made_lasts_as_long_as_the_driver():
    make = upwell.remote(lambda: placement_group([ONE], name="made").wait())
    assert upwell.get(make.remote())
    until(lambda: free_cpus() == 5)
    assert get_placement_group("made").wait()


def test_what_could_never_run_in_a_group_is_refused_at_once():
    for bundles in [], [{}], [{"CPU": 0}], [{"CPU": "1"}], ONE:
        with pytest.raises(ValueError):
            placement_group(bundles)
    group = placement_group([ONE, TWO])
    for options in within(group, 2), within(None, 0), within(group, 0) | {"num_cpus": 2}:
        with pytest.raises(ValueError):
            echo.options(**options).remote(1)


def test_labels_select_nodes_for_tasks_and_bundles():
    assert zone(label_selector={"zone": "a"}) == "a"
    assert zone(label_selector={"zone": "!in(a,c)"}) == "b"
    assert zone(label_selector={"zone": "c"}, fallback_strategy=[{"label_selector": {"zone": "a"}}]) == "a"
    assert zone(scheduling_strategy=NodeLabelSchedulingStrategy({"zone": In("a", "b")}, soft={"zone": In("a")})) == "a"
    assert zone(num_cpus=0, scheduling_strategy=NodeLabelSchedulingStrategy({"zone": DoesNotExist()})) is None
    assert zone(num_cpus=0, resources={"node:__internal_head__": 0.01}) is None
    assert zone(**within(placement_group([ONE], bundle_label_selector=[{"zone": "a"}]))) == "a"


def test_an_affinity_can_give_way_to_a_busy_node_or_fail_there():
    (busy,) = layout(placement_group([TWO]))
    leaving = NodeAffinitySchedulingStrategy(busy, soft=True, _spill_on_unavailable=True)
    assert upwell.get(where.options(scheduling_strategy=leaving).remote()) != busy
    failing = NodeAffinitySchedulingStrategy(busy, soft=False, _fail_on_unavailable=True)
    actor = Counter.options(num_cpus=1, scheduling_strategy=failing).remote()
    with pytest.raises(ActorUnschedulableError):
        upwell.get(actor.add.remote())


def test_a_bundle_whose_node_dies_is_made_anew_and_its_actor_follows_with_its_state(cluster):
    group = placement_group([ONE, ONE], "STRICT_SPREAD", bundle_label_selector=[{"zone": "b"}] * 2)
    kept, lost = layout(group)
    actor = Counter.options(num_cpus=1, **within(group, 1)).remote()
    assert upwell.get(actor.add.remote()) == 1
    cluster.remove_node(next(node for node in cluster.worker_nodes if node.node_id == lost))
    until(lambda: placement_group_table(group)["state"] == "RESCHEDULING")
    reply = actor.add.remote()
    fresh = cluster.add_node(num_cpus=2, labels={"zone": "b"})
    assert layout(group) == [kept, fresh.node_id]
    assert upwell.get([reply, actor.__ray_call__.remote(here)]) == [2, fresh.node_id]
    assert sum(node["Alive"] for node in upwell.nodes()) == 4
