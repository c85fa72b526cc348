"""A deterministic task that steps a deterministic actor on its own node is shown no reply that a failure could
change."""

import functools
import os
import signal
import threading
import time

import pytest

import upwell
from support import CLUSTER_NODES, CPUS, PATIENCE_S, attempt, crash, echo, on_node, until
from upwell import get, put, remote
from upwell.exceptions import ActorDiedError, TaskCancelledError

STEPS = 300
LARGE_BYTES = 100_000


@remote(deterministic=True)
class Simulator:
    def __init__(self):
        self.actions = []

    def step(self, action, crash_once_at=None):
        if crash_once_at and attempt(crash_once_at) == 1:
            crash()
        self.actions.append(action)
        return len(self.actions)

    def apply(self, function):
        return function()

    def read(self):
        return self.actions


@remote(deterministic=True)
def rollout(simulator, folder, before_step=lambda index: {}):
    """Notes every reply that any attempt is shown."""
    for index in range(STEPS):
        reply = get(simulator.step.remote(index, **before_step(index)))
        with open(folder / "shown", "a") as shown:
            shown.write(f"{index} {reply}\n")


def interrupt_and_check(simulator, stepping, folder):
    """Calls the simulator until the rollout is over. Every reply must be its call's place in the final order."""
    theirs = []
    while not upwell.wait([stepping], timeout=0.02)[0]:
        theirs.append(get(simulator.step.remote("other")))
    get(stepping)
    actions = get(simulator.read.remote())
    assert [action for action in actions if action != "other"] == list(range(STEPS))
    assert theirs == [place for place, action in enumerate(actions, 1) if action == "other"]
    for line in (folder / "shown").read_text().splitlines():
        index, reply = map(int, line.split())
        assert actions[reply - 1] == index


def at_step(when, act):
    return lambda index: (act() or {}) if index == when else {}


def test_no_reply_is_shown_while_its_node_is_frozen(on_cluster):
    @remote(deterministic=True)
    def step_through_a_freeze(simulator, pid):
        for action in range(6):
            get(simulator.step.remote(action))
        is_thawed = threading.Event()
        os.kill(pid, signal.SIGSTOP)
        threading.Timer(0.3, lambda: (is_thawed.set(), os.kill(pid, signal.SIGCONT))).start()
        get(simulator.step.remote(6))
        return not is_thawed.is_set()

    node = on_cluster.nodes()[0]
    simulator = Simulator.options(**on_node(node["id"])).remote()
    assert not get(step_through_a_freeze.options(**on_node(node["id"])).remote(simulator, node["pid"]))


def test_large_replies_refs_errors_and_nested_tasks_come_back(on_cluster):
    @remote(deterministic=True)
    def mixed(simulator):
        def ask(function):
            for _ in range(4):
                get(simulator.apply.remote(int))
            reply = simulator.apply.remote(function)
            return reply, echo.remote(reply)

        assert get(list(ask(lambda: b"x" * LARGE_BYTES))) == [b"x" * LARGE_BYTES] * 2
        assert get(get(ask(lambda: [put(7)])[0])) == [7]
        assert get(ask(lambda: get(echo.remote(8)))[0]) == 8
        assert get(ask(lambda: 9)[1]) == 9
        get(ask(lambda: 1 // 0)[0])

    with pytest.raises(ZeroDivisionError):
        get(mixed.remote(Simulator.remote()))


def test_a_stepping_task_lends_out_the_cpu_that_its_actor_is_waiting_for(disconnected):
    @remote(deterministic=True)
    def nesting(simulator):
        return [get(simulator.apply.remote(lambda: get(echo.remote(1)))) for _ in range(10)]

    upwell.init(num_cpus=1)
    assert get(nesting.remote(Simulator.options(num_cpus=0).remote())) == [1] * 10


@pytest.mark.parametrize("victim", ["task", "actor"])
def test_replies_stand_when_one_end_crashes_and_others_call_too(on_cluster, tmp_path, victim):
    def strike():
        if victim == "actor":
            return {"crash_once_at": tmp_path / "struck"}
        return crash() if attempt(tmp_path / "struck") == 1 else None

    simulator = Simulator.remote()
    interrupt_and_check(simulator, rollout.remote(simulator, tmp_path, at_step(STEPS // 2, strike)), tmp_path)


def test_replies_stand_when_the_node_is_killed_and_others_call_too(own_cluster, tmp_path):
    own_cluster.up(CLUSTER_NODES, CPUS // 2)
    upwell.init(own_cluster.address)
    victim = own_cluster.other_node()

    def strike():
        if attempt(tmp_path / "struck") == 1:
            os.kill(victim["pid"], signal.SIGKILL)

    there = on_node(victim["id"], soft=True)
    simulator = Simulator.options(**there).remote()
    stepping = rollout.options(**there).remote(simulator, tmp_path, at_step(STEPS // 2, strike))
    interrupt_and_check(simulator, stepping, tmp_path)


def test_rollouts_that_hand_over_during_their_last_step_take_each_step_once_when_the_node_is_killed(
    own_cluster, tmp_path
):
    own_cluster.up(CLUSTER_NODES, CPUS // 2)
    upwell.init(own_cluster.address)
    victim, episode_steps = own_cluster.other_node(), 10

    @remote(deterministic=True)
    def episode(simulator, done):
        for _ in range(episode_steps - 1):
            done = get(simulator.step.remote(done))
        last = simulator.step.remote(done)
        successor = episode.remote(simulator, last) if done + 1 < STEPS else None
        if done > STEPS // 2 and attempt(tmp_path / "struck") == 1:
            os.kill(victim["pid"], signal.SIGKILL)
        get(last)
        return successor

    there = on_node(victim["id"], soft=True)
    simulator = Simulator.options(**there).remote()
    latest = episode.options(**there).remote(simulator, 0)
    while latest:
        latest = get(latest)
    assert get(simulator.read.remote()) == list(range(STEPS))


def test_a_kill_fails_no_call_whose_reply_was_shown(on_cluster, tmp_path):
    @remote(deterministic=True)
    def until_killed(simulator):
        replies = []
        try:
            while True:
                reply = simulator.step.remote(0)
                if get(reply) == STEPS:
                    (tmp_path / "under way").touch()
                replies.append(reply)
        except ActorDiedError:
            return replies

    simulator = Simulator.remote()
    stepping = until_killed.remote(simulator)
    until((tmp_path / "under way").exists)
    upwell.kill(simulator)
    replies = get(stepping)
    assert get(replies) == list(range(1, len(replies) + 1))


def cancel_a_call_that_is_held_up(simulator, stepping, folder):
    until((folder / "held").exists)
    call = simulator.step.remote("other")
    upwell.cancel(call)
    with pytest.raises(TaskCancelledError):
        get(call, timeout=PATIENCE_S / 2)
    (folder / "let go").touch()
    get(stepping)
    assert "other" not in get(simulator.read.remote())


def hold_on(folder):
    (folder / "held").touch()
    until((folder / "let go").exists)


@remote(deterministic=True)
def stuck(simulator, folder):
    for function in [int] * 5 + [functools.partial(hold_on, folder)]:
        get(simulator.apply.remote(function))


def test_a_call_that_is_cancelled_behind_a_slow_step_takes_no_effect(on_cluster, tmp_path):
    simulator = Simulator.remote()
    cancel_a_call_that_is_held_up(simulator, stuck.remote(simulator, tmp_path), tmp_path)


def test_a_call_that_is_running_can_be_cancelled(on_cluster, tmp_path):
    def until_cancelled():
        (tmp_path / "begun").touch()
        until(upwell.get_runtime_context().is_canceled)

    @remote(deterministic=True)
    def impatient(simulator):
        for action in range(6):
            get(simulator.step.remote(action))
        call = simulator.apply.remote(until_cancelled)
        until((tmp_path / "begun").exists)
        upwell.cancel(call)
        with pytest.raises(TaskCancelledError):
            get(call)
        return get(simulator.step.remote(6))

    assert get(impatient.remote(Simulator.remote()), timeout=PATIENCE_S / 2) == 7


def test_a_cancellation_by_a_re_run_takes_effect(own_cluster, tmp_path):
    own_cluster.up(CLUSTER_NODES, CPUS // 2)
    upwell.init(own_cluster.address)
    victim = next(node for node in own_cluster.nodes() if node["id"] != upwell.get_runtime_context().get_node_id())
    there = on_node(victim["id"], soft=True)

    @remote(deterministic=True, **there)
    def dying_once(simulator):
        replies = [get(simulator.step.remote(action)) for action in range(20)]
        if attempt(tmp_path / "struck") == 1:
            os.kill(victim["pid"], signal.SIGKILL)
            time.sleep(PATIENCE_S)
        call = simulator.apply.remote(lambda: until(upwell.get_runtime_context().is_canceled))
        upwell.cancel(call)
        return replies, call

    replies, call = get(dying_once.remote(Simulator.options(**there).remote()))
    assert replies == list(range(1, 21))
    with pytest.raises(TaskCancelledError):
        get(call, timeout=PATIENCE_S / 3)


def test_a_kill_after_the_node_has_died_fails_no_call_whose_reply_was_shown(own_cluster, tmp_path):
    own_cluster.up(CLUSTER_NODES, CPUS // 2)
    upwell.init(own_cluster.address)
    victim = own_cluster.other_node()
    there = on_node(victim["id"], soft=True)

    @remote(deterministic=True, **there)
    def dying_once(simulator):
        is_first = attempt(tmp_path / "begun") == 1
        if not is_first:
            hold_on(tmp_path)
        replies = [get(simulator.step.remote(action)) for action in range(STEPS)]
        if is_first:
            os.kill(victim["pid"], signal.SIGKILL)
            time.sleep(PATIENCE_S)
        return replies

    simulator = Simulator.options(**there).remote()
    stepping = dying_once.remote(simulator)
    until((tmp_path / "held").exists)
    # The kill returns only after the re-run, and nothing shows that it has begun to wait.
    threading.Timer(1, (tmp_path / "let go").touch).start()
    upwell.kill(simulator)
    assert get(stepping) == list(range(1, STEPS + 1))
    with pytest.raises(ActorDiedError):
        get(simulator.read.remote())


def test_a_task_can_be_cancelled_while_it_waits_for_a_step(on_cluster, tmp_path):
    simulator = Simulator.remote()
    stepping = stuck.remote(simulator, tmp_path)
    until((tmp_path / "held").exists)
    upwell.cancel(stepping)
    with pytest.raises(TaskCancelledError):
        get(stepping, timeout=PATIENCE_S / 2)
    (tmp_path / "let go").touch()
    assert get(simulator.step.remote(0)) == 1


def test_a_child_that_waits_for_its_parent_does_not_hold_up_the_parents_step(on_cluster, tmp_path):
    child = remote(deterministic=True)(lambda waits: waits and until((tmp_path / "stepped").exists))

    @remote(deterministic=True)
    def rewarded(simulator):
        for step in range(40):
            stepping = simulator.apply.remote(lambda: time.sleep(0.003))
            last = child.remote(step == 39)
            get(stepping)
        (tmp_path / "stepped").touch()
        return get(last)

    simulator = Simulator.remote()
    for _ in range(3):
        assert get(rewarded.remote(simulator))
        (tmp_path / "stepped").unlink()
