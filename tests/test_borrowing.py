"""A handle that was found by its name is on loan from its owner, which may be slow to hear of that."""

import itertools
import os
import signal
import time

import upwell
from support import Counter, echo, is_running, on_node, until
from upwell import get, remote

# Long enough for an actor to move and for holds to be given back, and too short for a node to be taken for dead.
PAUSE_S = 1


def cast(status):
    """An owner and a seeker that no other part needs in order to save, and a refuge."""
    copies = {shard["home"]: {shard["home"], *shard["backups"]} for shard in status["shards"]}
    leader = next(node["id"] for node in status["nodes"] if "leader" in node["roles"])
    registry = min(copies)
    return next(
        (owner, seeker, registry)
        for owner, seeker in itertools.permutations(copies.keys() - copies[registry] - {leader}, 2)
        if owner not in copies[seeker] and seeker not in copies[owner]
    )


def test_a_detached_actor_outlives_a_move_to_a_node_that_was_passed_its_handle_while_its_owner_was_down(
    own_cluster, tmp_path
):
    own_cluster.up(9, 1)
    pids = {node["id"]: node["pid"] for node in own_cluster.nodes()}
    owner, seeker, refuge = cast(own_cluster.settled_status())
    upwell.init(own_cluster.address)

    @remote
    def stay(name, _handle=None):
        (tmp_path / name).touch()
        until((tmp_path / "end").exists)

    @remote(num_cpus=0, **on_node(owner))
    def make():
        get(Counter.options(name="it", lifetime="detached", num_cpus=1, **on_node(owner, True)).remote().add.remote())

    @remote(num_cpus=0, **on_node(seeker))
    def seek():
        at_refuge = {"num_cpus": 0, **on_node(refuge)}
        get(echo.options(**at_refuge).remote(0))
        (tmp_path / "seeking").touch()
        until((tmp_path / "go").exists)
        get(stay.options(**at_refuge).remote("passed on", upwell.get_actor("it")))

    get(make.remote())
    # Only the refuge is left with room for the actor.
    crowded = pids.keys() - {owner, refuge}
    for node in crowded:
        stay.options(**on_node(node)).remote(node)
    seek.remote()
    until(lambda: all((tmp_path / name).exists() for name in [*crowded, "seeking"]))
    time.sleep(PAUSE_S)  # The maker's own hold goes.

    os.kill(pids[owner], signal.SIGSTOP)
    (tmp_path / "go").touch()
    until((tmp_path / "passed on").exists)
    os.kill(pids[seeker], signal.SIGSTOP)
    os.kill(pids[owner], signal.SIGKILL)
    time.sleep(PAUSE_S)
    os.kill(pids[seeker], signal.SIGCONT)
    (tmp_path / "end").touch()
    assert get(upwell.get_actor("it").add.remote()) == 2


def test_a_handle_in_a_finished_tasks_garbage_does_not_keep_its_actor(on_cluster):
    @remote
    def litter(counter):
        cycle = [counter]
        cycle.append(cycle)

    counter = Counter.remote()
    pid = get(counter.pid.remote())
    get(litter.remote(counter))
    del counter
    until(lambda: not is_running(pid))


def test_a_rerun_needs_only_the_replies_of_the_actors_that_it_dropped(own_cluster, tmp_path):
    @remote
    def sweep():
        counts = [get(Counter.options(num_cpus=1).remote(start).add.remote()) for start in range(8)]
        (tmp_path / "swept").touch()
        until((tmp_path / "go").exists)
        return counts

    own_cluster.up(3, 2)
    with upwell.init(own_cluster.address):
        victim = own_cluster.other_node()
        counts = sweep.options(**on_node(victim["id"], soft=True)).remote()
        until((tmp_path / "swept").exists)
        os.kill(victim["pid"], signal.SIGKILL)
        (tmp_path / "go").touch()
        assert get(counts) == list(range(1, 9))
