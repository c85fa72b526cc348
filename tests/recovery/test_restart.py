"""With `recovery="restart"` an actor fails as on Ray."""

import asyncio
import queue
import threading

import pytest

import upwell
from support import Counter, attempt, until
from upwell.exceptions import ActorDiedError, ActorUnavailableError, TaskCancelledError

KILLS = ["kill_node_of", "kill_worker_of"]


@upwell.remote(recovery="restart")
class Trial:
    def __init__(self, start):
        self.count, self.kept = start, None

    def add(self):
        self.count += 1
        return self.count

    def hang_once(self, path):
        if attempt(path) == 1:
            until(lambda: False)
        return self.count

    def keep(self, refs):
        self.kept = refs[0], upwell.put("made here")

    def read(self):
        return upwell.get(list(self.kept))

    def was_restarted(self):
        return upwell.get_runtime_context().was_current_actor_reconstructed


@upwell.remote(recovery="restart", max_restarts=1, max_task_retries=1)
class Server:
    async def serve(self, path):
        if attempt(path) == 1:
            await asyncio.Event().wait()

    async def take(self, _weights):
        pass


def blob_bytes(testbed):
    return sum(node["blob_bytes"] for node in testbed.list("nodes"))


@pytest.mark.parametrize("kill", KILLS)
def test_by_default_any_loss_ends_it(testbed, kill):
    trial = Trial.remote(0)
    assert upwell.get(trial.add.remote()) == 1
    getattr(testbed, kill)("Trial")
    with pytest.raises(ActorDiedError, match="max_restarts"):
        upwell.get(trial.add.remote())


@pytest.mark.parametrize("kill", KILLS)
def test_a_restart_runs_only_the_constructor_and_fails_the_calls_in_flight(testbed, kill, tmp_path):
    trial = Trial.options(max_restarts=1).remote(upwell.put(10))
    assert upwell.get([trial.add.remote(), trial.was_restarted.remote()]) == [11, False]
    in_flight = trial.hang_once.remote(tmp_path / "runs"), trial.add.remote()
    until((tmp_path / "runs").exists)
    getattr(testbed, kill)("Trial")
    for call in in_flight:
        with pytest.raises(ActorUnavailableError, match="starts again from its constructor"):
            upwell.get(call)
    assert upwell.get([trial.add.remote(), trial.was_restarted.remote()]) == [11, True]
    assert (tmp_path / "runs").read_text() == "."
    (warning,) = testbed.warnings()
    assert "Trial has started again" in warning

    upwell.kill(trial, no_restart=False)
    with pytest.raises(ActorDiedError, match="max_restarts"):
        upwell.get(trial.add.remote())


@pytest.mark.parametrize("kill", KILLS)
def test_calls_with_retries_go_to_the_new_process_in_order(testbed, kill, tmp_path):
    trial = Trial.options(max_restarts=-1, max_task_retries=1).remote(0)
    assert upwell.get(trial.add.remote()) == 1
    in_flight = [trial.hang_once.remote(tmp_path / "runs"), trial.add.remote(), trial.add.remote()]
    until((tmp_path / "runs").exists)
    getattr(testbed, kill)("Trial")
    assert upwell.get(in_flight) == [0, 1, 2]
    assert len(testbed.warnings()) == 1


def test_its_process_holds_the_refs_in_its_state(testbed):
    trial = Trial.remote(0)
    upwell.get(trial.keep.remote([upwell.put(bytes(1 << 20))]))
    dropped = upwell.put(bytes(64 << 20))
    del dropped
    until(lambda: blob_bytes(testbed) < 64 << 20)
    assert upwell.get(trial.read.remote()) == [bytes(1 << 20), "made here"]


def test_a_finished_call_is_forgotten_even_behind_an_open_one(testbed, tmp_path):
    server = Server.remote()
    serving = server.serve.remote(tmp_path / "runs")
    upwell.get([server.take.remote(bytes(1 << 20)) for _ in range(5)])
    until(lambda: blob_bytes(testbed) == 0)
    testbed.kill_node_of("Server")
    upwell.get(serving)
    assert len(testbed.warnings()) == 1


def test_a_cancellation_and_a_stream_follow_their_calls_to_the_new_process(testbed, tmp_path):
    @upwell.remote(recovery="restart", max_restarts=1, max_task_retries=1)
    class Sampler:
        def ping(self):
            pass

        def samples(self, path):
            yield 1
            if attempt(path) == 1:
                until(lambda: False)
            yield 2

    sampler = Sampler.remote()
    upwell.get([sampler.ping.remote() for _ in range(3)])
    stream, cancelled, last = sampler.samples.remote(tmp_path / "runs"), sampler.ping.remote(), sampler.ping.remote()
    assert upwell.get(next(stream)) == 1
    until((tmp_path / "runs").exists)
    upwell.cancel(cancelled)
    testbed.kill_node_of("Sampler")
    assert [upwell.get(item) for item in stream] == [2]
    upwell.get(last)
    with pytest.raises(TaskCancelledError):
        upwell.get(cancelled)
    assert len(testbed.warnings()) == 1


def test_a_drain_is_a_loss_like_any_other(idle_testbed):
    idle_testbed.start(4)
    trial = Trial.options(max_restarts=1).remote(0)
    assert upwell.get(trial.add.remote()) == 1
    idle_testbed.cluster.command("drain", idle_testbed.node_of("Trial"))
    assert upwell.get(trial.add.remote()) == 1
    assert len(idle_testbed.warnings()) == 1


def test_its_threads_may_do_what_no_replay_could_follow(testbed):
    @upwell.remote(recovery="restart", max_restarts=1)
    class Trainable:
        def __init__(self):
            self.results, self.counter = queue.Queue(1), Counter.remote()
            threading.Thread(target=self.train, daemon=True).start()

        def train(self):
            while True:
                self.results.put(upwell.get(self.counter.add.remote()))

        def next_result(self):
            return self.results.get()

    trainable = Trainable.remote()
    for _ in range(2):
        assert upwell.get([trainable.next_result.remote() for _ in range(3)]) == [1, 2, 3]
        upwell.kill(trainable, no_restart=False)
    until(lambda: not testbed.listed("Counter"))
    assert len(testbed.warnings()) == 1
