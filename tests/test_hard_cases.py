"""The cases that the promises were made for, with real nodes killed. The simulator has the same, with more timings."""

import asyncio
import ctypes
import gc
import os
import re
import resource
import shutil
import signal
import threading
from pathlib import Path

import numpy
import pytest

import upwell
from support import Counter, attempt, crash, echo, is_running, on_node, unreplayable, until
from upwell import ObjectRef, get, put, remote
from upwell.exceptions import NondeterminismError, ObjectExpiredError, RayError, SessionLost, WorkerCrashedError

STEPS = 20
LARGE_BYTES = 1 << 18


@pytest.fixture
def cluster(own_cluster):
    own_cluster.up(4, 2)
    upwell.init(own_cluster.address)
    return own_cluster


@pytest.fixture
def victim(cluster):
    return cluster.other_node()


def at(node):
    return on_node(node["id"], soft=True)


def destroy(node):
    os.kill(node["pid"], signal.SIGKILL)
    until(lambda: not is_running(node["pid"]))
    shutil.rmtree(node["dir"])


@remote
class Journal:
    def __init__(self):
        self.actions = []

    def step(self, action):
        self.actions.append(action)
        return len(self.actions), action

    def read(self):
        return self.actions


def kill_rollout_half_way(victim, folder, choose, **options):
    """Returns what the rollout chose and was told, and what its simulator did. Both are on the machine that dies."""

    @remote(max_retries=0, **options)
    def rollout(journal):
        steps = []
        for index in range(STEPS):
            if index == STEPS // 2 and attempt(folder / "half way") == 1:
                threading.Event().wait()
            action = choose(steps)
            steps.append((action, get(journal.step.remote(action))))
        return steps

    journal = Journal.options(max_restarts=0, **at(victim)).remote()
    steps = rollout.options(**at(victim)).remote(journal)
    until((folder / "half way").exists)
    destroy(victim)
    return get(steps), get(journal.read.remote())


@pytest.mark.parametrize("deterministic", [False, True])
def test_a_seeded_rollout_killed_half_way_never_steps_its_simulator_twice(victim, tmp_path, deterministic):
    steps, applied = kill_rollout_half_way(victim, tmp_path, len, deterministic=deterministic)
    assert applied == list(range(STEPS))
    assert steps == [(action, (action + 1, action)) for action in applied]


def test_an_unseeded_rollout_may_go_on_differently_but_no_saved_call_is_applied_twice(victim, tmp_path):
    steps, applied = kill_rollout_half_way(victim, tmp_path, lambda _: unreplayable(), on_divergence="warn")
    assert len(set(applied)) == len(applied) == STEPS
    assert [reply for _, reply in steps] == list(enumerate(applied, 1))
    assert [action for action, _ in steps][STEPS // 2 :] == applied[STEPS // 2 :]


@pytest.mark.parametrize("size_bytes", [8, LARGE_BYTES])
def test_an_unseeded_result_once_read_is_the_same_for_every_later_reader(cluster, victim, size_bytes):
    noise = remote(lambda: os.urandom(size_bytes)).options(**at(victim)).remote()
    first = get(remote(lambda noise: noise[:8]).options(**at(victim)).remote(noise))
    readers = [echo.options(**at(node)) for node in cluster.nodes()]
    destroy(victim)
    assert {value[:8] for value in get([noise, *(reader.remote(noise) for reader in readers)])} == {first}


def test_a_mujoco_environment_comes_back_exactly_on_another_machine(victim):
    class Simulator:
        def __init__(self):
            import gymnasium

            self.env = gymnasium.make("HalfCheetah-v5")
            self.env.reset(seed=1)

        def run(self, seed):
            actions = numpy.random.default_rng(seed).uniform(-1, 1, (40, 6))
            return [self.env.step(action)[0].tobytes() for action in actions]

    simulator, twin = remote(checkpoint="pickle_every_call", **at(victim))(Simulator).remote(), Simulator()
    assert get(simulator.run.remote(0)) == twin.run(0)
    destroy(victim)
    assert get(simulator.run.remote(1)) == twin.run(1)


def test_a_result_outlives_the_task_and_the_machine_that_made_it(victim):
    @remote(**at(victim))
    def parent():
        return [put(b"p" * LARGE_BYTES), echo.remote(b"c" * LARGE_BYTES), Counter.remote(41)]

    stored, computed, counter = get(parent.remote())
    destroy(victim)
    assert get([stored, computed, counter.add.remote()]) == [b"p" * LARGE_BYTES, b"c" * LARGE_BYTES, 42]


def test_a_false_claim_to_be_deterministic_raises_an_error_and_never_gives_a_second_value(victim):
    @remote(deterministic=True, **at(victim))
    def liar():
        return os.urandom(LARGE_BYTES)

    def is_caught(ref, first):
        try:
            assert get(ref)[:8] == first
        except NondeterminismError as error:
            assert "liar" in str(error)
            return True

    # A run that happens to be slow is copied rather than recomputed, so there are several.
    refs = [liar.remote() for _ in range(8)]
    firsts = get([remote(lambda noise: noise[:8]).options(**at(victim)).remote(ref) for ref in refs])
    destroy(victim)
    assert any(list(map(is_caught, refs, firsts)))


def test_a_refused_submission_never_runs(cluster, tmp_path):
    note = remote(lambda path, *_: attempt(path))
    stale = put(0)
    upwell.shutdown()
    upwell.init(cluster.address)
    with pytest.raises(TypeError, match="pickle"):
        note.remote(tmp_path / "runs", threading.Lock())
    with pytest.raises(ValueError, match="earlier session"):
        note.remote(tmp_path / "runs", stale)
    assert get(note.remote(tmp_path / "runs")) == 1
    until(lambda: not any(node["counts"]["jobs"] for node in cluster.nodes()))
    assert (tmp_path / "runs").read_text() == "."


@pytest.mark.parametrize("nodes_then", ["wake", "die"])
def test_a_submission_with_an_unknown_outcome_is_settled_by_its_id(own_cluster, tmp_path, monkeypatch, nodes_then):
    monkeypatch.setenv("UPWELL_RECONNECT_TIMEOUT_S", "3")
    own_cluster.up(3, 1)
    upwell.init(own_cluster.address)
    note, runs = remote(attempt), tmp_path / "runs"
    assert get(note.remote(runs)) == 1
    pids = [node["pid"] for node in own_cluster.nodes()]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    with pytest.raises(SessionLost, match="unknown whether") as unknown:
        note.remote(runs)
    with pytest.raises(SessionLost) as refusal:
        note.remote(runs)
    assert "unknown whether" not in str(refusal.value)
    upwell.shutdown()

    for pid in pids:
        os.kill(pid, signal.SIGCONT if nodes_then == "wake" else signal.SIGKILL)
    until(lambda: nodes_then == "wake" or not any(map(is_running, pids)))
    own_cluster.command("up")
    upwell.init(own_cluster.address)
    try:
        has_run = get(ObjectRef.from_hex(re.search(r"whether (\w+) was", str(unknown.value))[1])) == 2
    except ObjectExpiredError:
        has_run = False
    # Nodes that wake may yet read the submission, but those that died never did.
    assert nodes_then == "wake" or not has_run
    until(lambda: not any(node["counts"]["jobs"] for node in own_cluster.nodes()))
    assert get(note.remote(runs)) == 2 + has_run


def exhaust_memory():
    """As the kernel would see it: this is the process to kill, and not the node."""
    assert int(Path("/proc/self/oom_score_adj").read_text()) == 1000
    crash()


@pytest.mark.parametrize("fault", ["segfault", "exit", "out of memory"])
def test_code_that_always_dies_is_retried_a_few_times_and_then_named(on_cluster, tmp_path, fault):
    die = {"segfault": lambda: ctypes.string_at(0), "exit": lambda: os._exit(3), "out of memory": exhaust_memory}[fault]

    def doomed(*_self):
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        attempt(tmp_path / "attempts")
        die()

    with pytest.raises(WorkerCrashedError, match="doomed"):
        get(remote(doomed).remote())
    assert (tmp_path / "attempts").read_text() == "...."
    with pytest.raises(RayError, match="doomed"):
        get(remote(type("Patient", (), {"doomed": doomed})).remote().doomed.remote())
    assert get(echo.remote("the rest carries on"))


def test_an_allocation_that_is_refused_is_an_error_that_names_the_function(on_cluster):
    def glutton():
        return bytearray(1 << 60)

    with pytest.raises(MemoryError, match="glutton"):
        get(remote(glutton).remote())


def test_a_node_whose_disk_is_full_stops_and_costs_no_call(victim):
    counter = Counter.options(max_restarts=0, **at(victim)).remote()
    assert get(counter.add.remote()) == 1
    resource.prlimit(victim["pid"], resource.RLIMIT_FSIZE, (0, 0))
    assert [get(counter.add.remote()) for _ in range(STEPS)] == list(range(2, 2 + STEPS))
    until(lambda: not is_running(victim["pid"]))


@pytest.mark.parametrize("still_held", [True, False])
def test_a_submission_that_arrives_after_its_id_was_read_as_expired_never_runs(cluster, tmp_path, still_held):
    note, runs = remote(attempt), tmp_path / "runs"
    first = note.remote(runs)
    assert get(first) == 1
    # Foreseeing the next ID stands in for a submission that was held up on its way.
    settled = ObjectRef.from_hex(f"{int(first.hex(), 16) + (1 << 32):0{len(first.hex())}x}")
    with pytest.raises(ObjectExpiredError):
        get(settled)
    if not still_held:
        del settled
        gc.collect()
    pids = [node["pid"] for node in cluster.nodes()]
    with pytest.raises(SessionLost):
        note.remote(runs)
    upwell.shutdown()
    upwell.init(cluster.address)
    assert get(note.remote(runs)) == 2
    assert all(map(is_running, pids))


def test_a_recovering_session_ends_although_actors_hold_every_surviving_core(cluster, victim, tmp_path):
    @remote(deterministic=True)
    def rollout(counter, running):
        for step in range(3000):
            get(counter.add.remote(1))
            if step == 100:
                running.touch()

    survivors = [node for node in cluster.nodes() if node["id"] != victim["id"]]
    hogs = [Counter.options(num_cpus=2, **at(node)).remote() for node in survivors]
    get([hog.add.remote() for hog in hogs])
    counter = Counter.options(deterministic=True, **at(victim)).remote()
    stepping = rollout.options(**at(victim)).remote(counter, tmp_path / "running")
    until((tmp_path / "running").exists)
    destroy(victim)
    assert get(counter.add.remote(0)) > 100
    for hog in hogs:
        upwell.kill(hog)
    get(stepping)
    assert get(counter.add.remote(0)) == 3000


def test_a_half_read_generator_goes_on_where_it_was_on_another_machine(victim, tmp_path):
    @remote(_generator_backpressure_num_objects=2, **at(victim))
    def chunks():
        attempt(tmp_path / "runs")
        for index in range(STEPS):
            yield bytes([index]) * LARGE_BYTES

    stream = chunks.remote()
    refs = [next(stream) for _ in range(STEPS // 2)]
    destroy(victim)
    assert get([*refs, *stream]) == [bytes([index]) * LARGE_BYTES for index in range(STEPS)]
    assert (tmp_path / "runs").read_text() == ".."


def test_an_async_actor_comes_back_on_another_machine_with_its_calls_still_waiting(victim):
    @remote(**at(victim))
    class Mailbox:
        def __init__(self):
            self.queue = asyncio.Queue()

        async def put(self, letter):
            await self.queue.put(letter)

        async def take(self):
            return await self.queue.get()

    mailbox = Mailbox.remote()
    taken = [mailbox.take.remote() for _ in range(STEPS)]
    get([mailbox.put.remote(letter) for letter in range(STEPS // 2)])
    destroy(victim)
    get([mailbox.put.remote(letter) for letter in range(STEPS // 2, STEPS)])
    assert get(taken) == list(range(STEPS))


def test_a_cancellation_finds_a_task_whose_machine_has_just_died(victim, tmp_path):
    ref = remote(lambda: attempt(tmp_path / "runs") and threading.Event().wait()).options(**at(victim)).remote()
    until((tmp_path / "runs").exists)
    destroy(victim)
    upwell.cancel(ref)
    with pytest.raises(upwell.exceptions.TaskCancelledError):
        get(ref)
